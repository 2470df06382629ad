import { it } from "node:test";
import { inspect, press, see } from "../support/browser.ts";
import { startNetwork } from "../support/network.ts";
import { type Stage, researcher } from "./stage.ts";

export function review(stage: Stage) {
  it("sees a held question beside its twin, and its researcher gets the answer once two groups have signed", async (test) => {
    const network = await startNetwork("--nodes 4 --committee 4 --min-drivers 3 --version-gap 0");
    test.after(network.stop);
    const file = network.write("made-up.csv", "");
    await network.run("synth", "--rows", "500", "--seed", "1", "--out", file);
    await network.run("load", file);
    await network.run("query", "SELECT sum(tip_cents) FROM trips");

    const asking = await researcher({ ...stage, network });
    await asking.getByLabel("Your question").fill("SELECT sum(tip_cents) FROM trips WHERE duration_s > 100");
    await press(asking, "Run it");
    await see(asking, "it needs the approval of 2 member groups");

    const reviewing = await researcher({ ...stage, network });
    await reviewing.getByText("For reviewers").click();
    await see(reviewing, "It lacks:");
    await see(reviewing, "Approvals: 0 of 2");
    await inspect(reviewing, "desktop-review");

    const [{ job }] = await network.run("review");
    for (const group of [0, 1])
      await network.run("group", "--key", `${network.dir}/keys/group-${group}.key`, "approve", job);
    await see(asking, "Answered on every trip");
  });
}
