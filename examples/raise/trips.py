"""Prints a week of made-up trips, given its Monday. Pay drifts up, and Seattle adds $3 an hour on 15 March 2027."""

import csv
import sys
from datetime import datetime, timedelta
from random import Random

DRIVERS, TRIPS_A_WEEK = 1200, 12
CENTS_AN_HOUR = {"denver": 2000, "seattle": 2300}
RAISE, RAISED_ON = 300, datetime(2027, 3, 15)
DRIFT_A_DAY = 10
COLUMNS = """driver_id started_at city platform service duration_s wait_s distance_m
    base_pay_cents tip_cents bonus_cents rider_fare_cents surge_pct"""

monday, out = datetime.fromisoformat(sys.argv[1]), csv.writer(sys.stdout)
out.writerow(COLUMNS.split())
for driver in range(DRIVERS):
    city, knack = list(CENTS_AN_HOUR)[driver % 2], Random(driver).gauss(0, 150)
    dice = Random(f"{driver} {monday}")
    for hour in sorted(dice.sample(range(7 * 24), TRIPS_A_WEEK)):
        start, seconds = monday + timedelta(hours=hour, seconds=dice.randrange(1800)), dice.randint(400, 1700)
        rate = CENTS_AN_HOUR[city] + knack + DRIFT_A_DAY * (start - RAISED_ON).days + dice.gauss(0, 200)
        rate += RAISE * (city == "seattle" and start >= RAISED_ON)
        amounts = [seconds, 0, round(seconds * dice.uniform(6, 12)), round(rate * seconds / 3600), 0, 0, "", 100]
        out.writerow([f"driver-{driver}", f"{start.isoformat()}-08:00", city, "uber", "ride", *amounts])
