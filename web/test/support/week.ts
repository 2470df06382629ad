// Made-up trips, as Uber would export them.

const HEADER =
  "city_name,timezone,currency_code,product_type_name,begintrip_timestamp_local,begintrip_timestamp_utc," +
  "trip_distance_miles,trip_duration_seconds,wait_duration_minutes,status,is_completed,surge_multiplier," +
  "driver_upfront_fare_local,original_fare_local";
const HOUR = 3_600_000;

/** So many trips in one city, and a cancelled one. A longer export repeats a shorter. */
export function uberExport(city: string, count: number) {
  const trips = Array.from({ length: count }, (_, index) => ({
    local: Date.UTC(2025, 5, 2, 7, 11, 43) + index * 3.2 * HOUR,
    seconds: 613 + ((index * 397) % 1200),
    cents: 547 + ((index * 397) % 1200) - ((index * 89) % 300),
  }));
  const rows = trips.map(({ local, seconds, cents }) => {
    const times = [local, local + 5 * HOUR].map((ms) => new Date(ms).toISOString());
    const fares = [cents, cents * 1.8].map((it) => (it / 100).toFixed(2));
    return `${city},America/Chicago,USD,uberX,${times},${(seconds / 210).toFixed(2)},${seconds},6.5,completed,true,1,${fares}`;
  });
  const cancelled = `${city},America/Chicago,USD,uberX,,,0,0,4,rider_canceled,false,1,,`;
  const [cents, seconds] = (["cents", "seconds"] as const).map((of) => trips.reduce((sum, trip) => sum + trip[of], 0));
  return { csv: [HEADER, ...rows, cancelled].join("\n"), trips, cents, seconds };
}
