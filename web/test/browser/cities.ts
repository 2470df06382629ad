import assert from "node:assert/strict";
import { it } from "node:test";
import { decode } from "../../src/pool/bulletin.ts";
import { PHONE, device, join, pick, press, see } from "../support/browser.ts";
import { uberExport } from "../support/week.ts";
import { tamper } from "./lies.ts";
import { type Stage, answer, researcher, twoOthers } from "./stage.ts";

export function cities(stage: Stage) {
  it("takes a driver's trips, on the council's word and not a gateway's", async () => {
    const { browser, network } = stage;
    for (const group of [0, 1, 2]) {
      const key = `${network.dir}/keys/group-${group}.key`;
      await network.run("group", "--key", key, "add-cities", "tulsa", `${network.dir}/petition`);
    }
    for (const gateway of network.charter.gateways) {
      const bulletin = async () => new Uint8Array(await (await fetch(`${gateway}/v1/bulletin`)).arrayBuffer());
      while (decode(await bulletin()).addedCities.length === 0) await new Promise((wake) => setTimeout(wake, 200));
    }

    const [page, week] = [await device(browser, PHONE), uberExport("Tulsa", 4)];
    await join(page, network);
    await pick(page, network.write("tulsa-week.zip", week.zip));
    await press(page, "Contribute 4 trips");
    await see(page, "4 trips saved");
    await twoOthers(stage, "tulsa");
    const asking = await researcher(stage);
    const csv = await answer(asking, "SELECT city, sum(base_pay_cents) AS c FROM trips GROUP BY city");
    assert.match(csv, new RegExp(`^tulsa,${week.cents + 2000}$`, "m"));
    await asking.getByText("What can be asked about").click();
    await see(asking, /^Cities: .*, tulsa\.$/);

    // A gateway that could rename the place would have one city's trips counted as another's.
    const deceived = await device(browser, PHONE);
    await tamper(deceived, "", "/bulletin", (certified) => certified.fill("akron", certified.length - 5));
    await join(deceived, network);
    await pick(deceived, network.write("akron-week.zip", uberExport("Akron", 4).zip));
    await see(deceived, "The answers that came back were forged");
    assert.equal(await deceived.getByRole("button", { name: "Contribute" }).count(), 0);
  });
}
