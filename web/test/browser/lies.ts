import assert from "node:assert/strict";
import { it } from "node:test";
import type { Page, Route } from "playwright-core";
import { decode } from "../../src/pool/bulletin.ts";
import { PHONE, device, inspect, join, pick, press, see } from "../support/browser.ts";
import { uberExport } from "../support/week.ts";
import type { Stage } from "./stage.ts";

/** Has the gateways whose addresses begin so change their true answers to some call. */
export function tamper(page: Page, gateway: string, path: string, change: (answer: Buffer) => Buffer | string) {
  async function lie(route: Route) {
    const response = await route.fetch();
    await route.fulfill({ response, body: response.ok() ? change(await response.body()) : "" });
  }
  return page.route(
    (url) => url.href.startsWith(gateway) && url.pathname.endsWith(path),
    (route) => lie(route).catch(() => route.abort().catch(() => {})),
  );
}

/** Puts a key of the gateway's own in a member's place, to read that member's shares. */
function usurp(certified: Buffer): Buffer {
  const victim = decode(Uint8Array.from(certified)).partitions[0]?.members[0].epochKey;
  const at = victim ? certified.indexOf(victim, 0, "hex") : certified.length - 32;
  return certified.fill(9, at, at + 32);
}

export function lies(stage: Stage) {
  /** Starts a contribution, and returns the addresses to which parcels go. */
  const contribute = async (page: Page) => {
    const offers: string[] = [];
    page.on("request", (request) => request.url().endsWith("/offer") && offers.push(request.url()));
    await join(page, stage.network);
    await pick(page, stage.network.write("lied-to.zip", uberExport("Denver", 4).zip));
    await press(page, "Contribute 4 trips");
    return offers;
  };

  it("about the committee is named, and the trips go by another", async () => {
    const [page, [liar, honest]] = [await device(stage.browser, PHONE), stage.network.charter.gateways];
    await tamper(page, liar, "/bulletin", usurp);
    // Or on a slow machine the page might give up on the liar before it had lied.
    await page.route(`${honest}/**`, (route) => route.abort());
    const offers = await contribute(page);
    await see(page, `The gateway at ${liar} sent something that the network never signed`);
    await page.unroute(`${honest}/**`);
    await see(page, "4 trips saved");
    assert.ok(offers.length > 0 && offers.every((url) => !url.startsWith(liar)));
    await inspect(page, "phone-liar");
  });

  it("about the committee gets no parcel, even if every gateway does", async () => {
    const page = await device(stage.browser, PHONE);
    await tamper(page, "", "/bulletin", usurp);
    const offers = await contribute(page);
    await see(page, "The answers that came back were forged");
    assert.deepEqual(offers, []);
  });

  it("with a committee that is over an epoch old gets no parcel", async () => {
    const page = await device(stage.browser, PHONE);
    await page.clock.setSystemTime(Date.now() + stage.network.charter.epoch_ms + 600_000);
    const offers = await contribute(page);
    await see(page, "out of date");
    assert.deepEqual(offers, []);
  });

  it("about a receipt is not believed", async () => {
    const page = await device(stage.browser, PHONE);
    await tamper(page, "", "/testimony", (answer) => answer.toString().replace('\\"position\\":', '\\"position\\":1'));
    await contribute(page);
    await see(page, "sent something that the network never signed");
    assert.equal(await page.getByText("trips saved").count(), 0);
  });
}
