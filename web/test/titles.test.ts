import assert from "node:assert/strict";
import { test } from "node:test";
import { asksPayByCity, title } from "../src/ui/titles.ts";

const BY_CITY = "SELECT city, median(hourly_pay) AS cents\nFROM trips GROUP BY city";

test("a title says what was computed, whatever the analyst called it, and owns up to a filter", () => {
  const titles = {
    [`${BY_CITY} ORDER BY 2 DESC`]: "Typical pay an hour on a trip, by city",
    "SELECT avg(tip_cents) AS hourly_pay FROM trips WHERE platform = 'uber'": "Average tips on a trip (Uber)",
    "SELECT count(*) FROM trips WHERE city = 'a' OR tip_cents > 0": "Number of trips (some trips only)",
    "SELECT sum(tip_cents * 2) FROM trips": "A researcher's own question",
    "SELECT count(*) FROM trips GROUP BY city": "A researcher's own question",
    "SELECT count(*) FROM trips WHERE city = 'a' GROUP BY hour(started_at)": "A researcher's own question",
  };
  for (const [sql, expected] of Object.entries(titles)) assert.equal(title({ sql }), expected);
});

test("a driver is compared only with the median of all of a city's trips", () => {
  assert.ok(asksPayByCity({ sql: BY_CITY }));
  const others = [
    BY_CITY.replace("GROUP", "WHERE platform = 'uber' GROUP"),
    BY_CITY.replace("median", "avg"),
    `${BY_CITY}, platform`,
    `${BY_CITY} ORDER BY 2 LIMIT 3`,
  ];
  for (const sql of others) assert.ok(!asksPayByCity({ sql }), sql);
});

test("no analyst's question keeps a page busy, at any length that the log takes", () => {
  const before = process.cpuUsage();
  for (const scale of [1, 2, 3, 4, 10, 150]) {
    const comment = `${" group by a".repeat(3 * scale)}${" order by".repeat(4 * scale)} ${"a".repeat(36 * scale)}`;
    const question = { sql: `SELECT city, median(hourly_pay) FROM trips WHERE true /*${comment}! */ GROUP BY city` };
    for (let listed = 0; listed < 3; listed++) assert.ok(!asksPayByCity(question));
  }
  // The processor's time, so that a busy machine does not count. This takes about a millisecond.
  assert.ok(process.cpuUsage(before).user < 2_000_000);
});
