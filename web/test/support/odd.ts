// Random files of every kind that drivers bring: mostly good, with odd headings, cells, quotes and bytes here and there.

import { readFileSync } from "node:fs";
import { zipSync } from "fflate";
import type { Picked } from "../../src/trips/export.ts";
import { Dice } from "./dice.ts";

const split = (text: string) => text.split("|");

const TIMES = split(
  "2024-03-10 02:30|2024-11-03 01:30|2024-11-03T06:30:00.5Z|2024-06-01T10:00:00-05:00|2024-06-01 10:00 utc|" +
    "2024-06-01T10:00:00.123456789+0545|2024-06-01T10:00+15:00|2024-06-01T10:00-00:00|2024-06-01 24:00|2024-02-30 10:00|" +
    "2024-06-01 10:00:60|6/1/24 7:00 PM|13/1/2024 7:5|1.6.2024 19:00|6-13-2024, 0:10 a.m.|2009-12-31 23:59|2042-01-01 00:00|" +
    "0000-01-01 00:00|9999-12-31 23:59Z|1:10|12:50|1:50|11:59 pm|25:00|0:00:01|10:20 UTC|2024/6/1 10:00|today|" +
    "5pm|5.30 p|Sun, June 2nd, 2024 at 5:05\u202fPM|2-Jun-24 10:00|2 de junio de 2024 10:00|Fri 6/14/2024 9 AM|Juny 2 2024 1:00",
);
const NUMBERS = split(
  "0|0.005|0.9949999999999999|1e1|-5|+5|$12.50|US$ 5|€6,00|25 zł|25 PLN|15%|4.800|4,800|0,500|10,50|1.234,5|1,234.50|1.2,5|.5|5.|" +
    "12 min 30 s|1h 5m|16:55|0:12:00|3 km|2 leagues|5 cents|999999999999|1310.715|1.0000000000000000009|٣|NaN|null|" +
    "$-|-|none|$ 16.00|(2.00)|-$1|1 hr 5 min|Total",
);
const WORDS = split(
  "Chicago|new york|New-York|İzmir|LYFT|amazon_flex|USD|usd|EUR|constructor|__proto__|completed|Completed|rideshare|" +
    "America/Chicago|america/new_york|US/Central|UTC|CST|Central|Europe/Nowhere|+05:00|miles|KM|ß|a;b|a,b|Declined|Chicago, IL|two\nlines",
);
const DEBRIS = [...'""""\n\n\r,,;\t \0\ufeff\u0085\u00a0\u2028\\{}[]:.-0179é😀', "\r\n", '""', "\\ud83d", "\\u0041"];

const HEADINGS: [string[], string[]][] = [
  [split("Start|Start|When|Start time|Inicio|Start (UTC)|pickupTime"), []],
  [split("Minutes|Duration (min)|Duration|Duration to pickup (min)|Trip time (h:mm)|Duración"), split("20|12.5|31")],
  [split("Miles|Distance (km)|Distance (metres)|Distance to pickup (mi)|Distancia|Mileage"), split("3|5.25|8")],
  [split("Pay|Pay|Earnings|Pay (USD)|Pay ($)|Pay (PLN)|Pay (zł)|Pay/min|Amount|Pago (€)"), split("10|12.50|$8.75")],
];
const EXTRAS: [string[], string[]][] = [
  [split("Tip|Tips ($)|Tip %|Cash tip|Propina|Bonus|Bonus id|Pay|Customer paid"), split("1|2.00|")],
  [split("End|Drop off|Fin"), split("23:10|11:30 PM|1:10")],
  [split("Date|Fecha"), split("2024-11-03|6/13/2024|13.06.2024")],
  [split("Currency|Moneda|App|City"), split("USD||lyft|chicago")],
  [split("Note||Time to pickup"), split("|5 min|fine")],
  [split("Peak pay|Total|Tolls|Hours|Deliveries|Rating|Base|Wait|Order #"), split("0|1|2|")],
  [split("Status|Cancelled|Service|Type|Arrived|Time accepted"), split("Completed|done|done|no|food|10:05|")],
];
const FIXTURES = [
  ["argyle.json"],
  ["canonical.csv"],
  ["semicolons.csv"],
  ["start-and-end.csv"],
  ["uber-2021/02 - Driver Lifetime Trips.csv", "uber-2021/19a - Driver Payments.csv"],
  ["uber-2025/Driver/driver_lifetime_trips-0.csv", "uber-2025/Driver/driver_payments-0.csv"],
  ["uber-courier/31 - Courier Lifetime Trip Data.csv", "uber-courier/23a - Driver Payments.csv"],
].map((names) => names.map((name) => [name, readFileSync(`../crates/trips/tests/exports/${name}`, "utf8")]));

export class Odd extends Dice {
  /** Some files, and what their driver says of them. */
  next(): { files: Picked[]; fields: object; answer?: string } {
    const texts = this.chance(0.5) ? [["trips.csv", this.table()]] : this.pick(FIXTURES).map(this.swapCells);
    if (texts.length > 1 && this.chance(0.1)) texts.push(["own trips.csv", this.table()]);
    const files = texts.map(([name, text]) => ({ name, bytes: this.damage(Buffer.from(this.litter(text))) }));
    const zone = this.chance(0.95) ? { zone: this.pick(["America/Chicago", "America/New_York"]) } : {};
    const order = this.chance(0.97) && { unit: this.pick(["day-first", "month-first"]) };
    const has = (heading: RegExp) => heading.test(texts[0][1]) && this.chance(0.97);
    const fields = {
      started_at: { ...zone, ...order },
      ...(has(/\b(Date|Fecha)\b/) && { started_on: { ...order } }),
      ...(has(/Distancia[,;"\t|]/) && { distance_m: { unit: "km" } }),
      ...(has(/Dura(tion|ción)[,;"\t|]/) && { duration_s: { unit: this.pick(["minutes", "m:ss", "h:mm"]) } }),
      ...(has(/Bonus/) && { pay_has_bonus: { value: "no" } }),
      city: { value: "chicago" },
      platform: { value: "lyft" },
      service: { value: "ride" },
      currency: { value: "usd" },
      pay_has_tips: { value: this.pick(["yes", "no"]) },
      ...(this.chance(0.95) && {
        leave_out: { value: "20" },
        real_trips: { value: this.pick(["all", "none", "2,4-6"]) },
      }),
      ...(this.chance(0.97) && {
        clock: { value: this.pick(["24-hour", "24-hour", "am", "pm", "from-10am"]) },
        dates_swapped: { value: this.chance(0.05) ? "yes" : "no" },
        next_day: { value: texts[0][1].length % 2 ? "yes" : "no" },
      }),
    };
    return {
      files: this.chance(texts.length > 2 ? 0.7 : 0.15) ? [this.zip(files)] : files,
      fields,
      answer: this.chance(0.95) ? this.pick(["add", "ignore"]) : undefined,
    };
  }

  private table(): string {
    const columns = [...HEADINGS, ...EXTRAS.filter(() => this.chance(0.25))];
    const heading = (names: string[]) => (this.chance(0.85) ? names[0] : this.pick(names));
    const cell = (usual: string[], row: number) => {
      if (usual.length === 0) return this.chance(0.2) ? this.pick(TIMES) : `2024-06-02 ${10 + row}:00`;
      return this.chance(0.1) ? this.oddCell() : this.pick(usual);
    };
    const rows = Array.from({ length: 1 + this.below(7) }, (_, row) => columns.map(([, usual]) => cell(usual, row)));
    const header = columns.map(([names]) => heading(names));
    if (this.chance(0.15)) {
      const json = JSON.stringify(rows.map((row) => Object.fromEntries(row.map((it, at) => [header[at], it]))));
      return json.replace(/"(-?[\d.e]+)"/g, (quoted, bare) => (this.chance(0.7) ? bare : quoted));
    }
    const separator = this.pick([...",,,;;\t|"]);
    const quote = (it: string) => (it.includes(separator) || it.includes("\n") || this.chance(0.1) ? `"${it}"` : it);
    return [header, ...rows].map((row) => row.map(quote).join(separator)).join(this.pick(["\n", "\r\n", "\r"]));
  }

  private oddCell = () => this.pick(this.pick([NUMBERS, NUMBERS, TIMES, WORDS]));

  private swapCells = ([name, text]: string[]) => [
    name,
    text.replace(/[^,;"\n{}[\]]{2,}/g, (cell) => (this.chance(0.01) && !cell.startsWith(":") ? this.oddCell() : cell)),
  ];

  private litter(text: string): string {
    const chars = [...text];
    while (this.chance(0.35)) {
      const at = this.pick([0, chars.length, ...[1, 2, 3, 4].map(() => this.below(chars.length))]);
      chars.splice(at, this.below(2), this.pick(DEBRIS));
    }
    return chars.join("");
  }

  private damage(bytes: Uint8Array): Uint8Array {
    if (this.chance(0.05)) bytes[this.below(bytes.length)] ^= 1 << this.below(8);
    return this.chance(0.03) ? bytes.subarray(0, this.below(bytes.length)) : bytes;
  }

  /** A third of them have a wrong bit in the first file's data. */
  private zip(files: Picked[]): Picked {
    const entries = Object.fromEntries(files.map(({ name, bytes }) => [name, bytes]));
    const bytes = zipSync(entries, { level: this.pick([0, 6] as const), mtime: "2024-06-01" });
    const size = Buffer.from(bytes).readUInt32LE(18);
    if (this.chance(1 / 3) && size > 8) bytes[30 + files[0].name.length + this.below(size - 8)] ^= 1 << this.below(8);
    return { name: "export.zip", bytes };
  }
}
