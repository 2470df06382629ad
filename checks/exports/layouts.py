"""Writes a driver's work as Uber, Argyle or the driver would, with what the driver must then say of the file."""

import csv
import io
import json
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple
from zipfile import ZipFile

from .work import City, Offer


class Answer(NamedTuple):
    """One thing that a driver says: as an option of the command, and as a choice on the page."""

    option: str
    label: str  # a pattern
    value: str


Written = tuple[Path, list[Answer]]


def setting(field: str, label: str, value: str) -> Answer:
    return Answer(f"--set={field}={value}", f"^{label}$", f"value {value}")


def zone_of(city: City) -> Answer:
    return Answer(f"--timezone={city.zone}", "^Time zone", city.zone)


def dollars(cents: int) -> str:
    return f"{cents / 100:.2f}"


def stamp(time: datetime) -> str:
    """Uber puts a Z after local times too."""
    return f"{time:%Y-%m-%dT%H:%M:%S}.000Z"


def table(rows: Iterable[Sequence[object]], separator: str = ",") -> str:
    text = io.StringIO()
    csv.writer(text, delimiter=separator).writerows(rows)
    return text.getvalue()


def records(rows: list[dict[str, object]], separator: str = ",") -> str:
    return table([list(rows[0]), *(list(row.values()) for row in rows)], separator)


def uber_payments(work: list[Offer], city: object) -> list[Sequence[object]]:
    return [
        [city, dollars(cents), "USD", classification, category, f"{it.accepted:%Y-%m-%d %H:%M:%S}"]
        for it in work
        for cents, classification, category in [
            (it.pay + it.commission, "transport.fare.driver_upfront_fare", "driver_payment_fares"),
            (-it.commission, "intermediary.commission", "commission"),
            (it.tip, "transport.misc.tip", "tip"),
            (it.bonus, "intermediary.incentive.peakhour", "existing_driver_incentive"),
            (it.toll, "transport.toll", "driver_payment_tolls"),
        ]
        if cents and it.is_completed
    ]


def uber_2021(folder: Path, city: City, work: list[Offer]) -> Written:
    def trip(it: Offer) -> dict[str, object]:
        return {
            "city_id": 7,
            "currency_code": "USD",
            "product_type_name": "uberX",
            "request_timestamp_local": stamp(it.accepted),
            "request_timestamp_utc": stamp(it.accepted.astimezone(UTC)),
            "begintrip_timestamp_local": stamp(it.picked_up) if it.is_completed else "",
            "dropoff_timestamp_local": stamp(it.dropped_off) if it.is_completed else "",
            "surge_multiplier": 1.0,
            "request_to_begin_duration_seconds": (it.picked_up - it.accepted).seconds,
            "trip_distance_miles": it.miles,
            "trip_duration_seconds": (it.dropped_off - it.picked_up).seconds,
            "status": "completed" if it.is_completed else "rider_canceled",
            "driver_upfront_fare_local": dollars(it.pay + it.commission),
            "original_fare_local": dollars(2 * it.pay),
        }

    header = ["city_id", "amount_local", "currency_code", "classification", "category", "recognize_timestamp_local"]
    with ZipFile(folder / "uber.zip", "w") as archive:
        archive.writestr("02 - Driver Lifetime Trips.csv", records([trip(it) for it in work], ";"))
        archive.writestr("19a - Driver Payments.csv", table([header, *uber_payments(work, 7)], ";"))
    return folder / "uber.zip", [setting("city", "City", city.slug)]


def uber_2025(folder: Path, city: City, work: list[Offer]) -> Written:
    def trip(it: Offer) -> dict[str, object]:
        return {
            "Product Name": "UberX",
            "Status": "completed" if it.is_completed else "driver_canceled",
            "Local Request Timestamp": stamp(it.accepted),
            "Begin Trip Local Timestamp": stamp(it.picked_up) if it.is_completed else "",
            "Local Dropoff Timestamp": stamp(it.dropped_off) if it.is_completed else "",
            "Trip Distance (miles)": it.miles,
            "Duration (Seconds)": (it.dropped_off - it.picked_up).seconds,
            "Local Base Fare": 1.5,
            "Local Original Fare": dollars(2 * it.pay),
            "Local Cancellation Fee": 0.0,
            "Currency Code": "USD",
        }

    split = trip(next(it for it in work if it.is_completed)) | {"Status": "fare_split"}
    header = ["City Name", "Local Amount", "Currency Code", "Classification", "Category", "Local Timestamp"]
    with ZipFile(folder / "uber.zip", "w") as archive:
        archive.writestr("Uber Data/Driver/driver_lifetime_trips-0.csv", records([*map(trip, reversed(work)), split]))
        archive.writestr("Uber Data/Driver/driver_payments-0.csv", table([header, *uber_payments(work, city.name)]))
    return folder / "uber.zip", [zone_of(city)]


def argyle(folder: Path, city: City, work: list[Offer]) -> Written:
    def utc(time: datetime) -> str:
        return f"{time.astimezone(UTC):%Y-%m-%dT%H:%M:%SZ}"

    def gig(it: Offer) -> dict[str, Any]:
        times = {"request_at": it.accepted - timedelta(seconds=9), "accept_at": it.accepted}
        times |= {"pickup_at": it.picked_up, "dropoff_at": it.dropped_off}
        income = {"total_charge": it.pay + it.commission, "fees": it.commission, "total": it.pay + it.tip + it.bonus}
        income |= {"pay": it.pay, "tips": it.tip, "bonus": it.bonus, "other": 0}
        return {
            "employer": "Lyft",
            "status": "completed" if it.is_completed else "cancelled",
            "type": "rideshare",
            "earning_type": "work",
            "task_count": 1,
            "start_datetime": utc(it.picked_up),
            "end_datetime": utc(it.dropped_off),
            "all_datetimes": {name: utc(time) for name, time in times.items()}
            | {"shift_start": None, "shift_end": None},
            "duration": (it.dropped_off - it.picked_up).seconds,
            "timezone": city.zone,
            "start_location": {"lat": "41.88", "lng": "-87.62", "formatted_address": f"1 Main St, {city.name}"},
            "distance": f"{it.miles:.2f}",
            "distance_unit": "miles",
            "circumstances": {"is_pool": False, "is_surge": it.bonus > 0, "service_type": "Standard"},
            "income": {"currency": "USD"} | {name: dollars(cents) for name, cents in income.items()},
        }

    reward = gig(work[0]._replace(pay=0, tip=0, bonus=2500, is_completed=True)) | {"earning_type": "incentive"}
    (folder / "gigs.json").write_text(json.dumps({"next": None, "results": [*map(gig, work), reward]}, indent=2))
    return folder / "gigs.json", [
        setting("city", "City", city.slug),
        Answer("--set=no_surge=yes", "^These trips had a surge", "yes"),
    ]


def of_notes(city: City) -> list[Answer]:
    return [
        Answer("--set=shared_time=yes", "^These trips overlap", "yes"),
        zone_of(city),
        setting("city", "City", city.slug),
        setting("platform", "App", "doordash"),
        setting("service", "Kind of work", "delivery"),
        setting("currency", "Currency", "usd"),
    ]


def english_notes(folder: Path, city: City, work: list[Offer]) -> Written:
    """As Excel saves them, with its format for accounts, a title and a row of totals."""

    def money(*amounts: int) -> list[str]:
        return [f" ${dollars(cents)} " if cents else " $-   " for cents in amounts]

    work = [work[0]._replace(cash_tip=300, toll=150), *work[1:]]
    amounts = [(it.pay, it.tip, it.cash_tip, it.bonus, it.toll) for it in work]
    rows: list[Sequence[object]] = [
        ["My June dashes", *[""] * 10],
        [
            "Date",
            "Accepted",
            "Delivered",
            "Store",
            "Status",
            "Miles",
            "Base pay",
            "Tip",
            "Cash tip",
            "Peak pay",
            "Tolls",
        ],
    ]
    for it, own in zip(work, amounts, strict=True):
        times = f"{it.accepted:%-m/%-d/%Y}", f"{it.accepted:%-I:%M %p}", f"{it.dropped_off:%-I:%M %p}"
        rows.append([*times, "Joe's, on 5th", "Delivered" if it.is_completed else "Declined", it.miles, *money(*own)])
    rows.append(["Total", *[""] * 5, *money(*map(sum, zip(*amounts, strict=True)))])
    (folder / "notes.csv").write_bytes(table(rows).encode("utf-8-sig"))
    return folder / "notes.csv", [
        *of_notes(city),
        Answer("--add=tip_cents=Cash tip", "^Column “Cash tip”", "add tip_cents"),
        Answer("--add=bonus_cents=Peak pay", "^Column “Peak pay”", "add bonus_cents"),
        Answer("--ignore=Tolls", "^Column “Tolls”", "ignore"),
    ]


def spanish_notes(folder: Path, city: City, work: list[Offer]) -> Written:
    def row(it: Offer) -> dict[str, object]:
        money = {"Pago base": it.pay, "Propina": it.tip, "Bono": it.bonus, "Total": it.pay + it.tip + it.bonus}
        return {
            "Fecha": f"{it.accepted:%d/%m/%Y}",
            "Hora": f"{it.accepted:%H:%M}",
            "Minutos": (it.dropped_off - it.accepted).seconds // 60,
            "Km": f"{1.6 * it.miles:.1f}".replace(".", ","),
            **{name: dollars(cents).replace(".", ",") for name, cents in money.items()},
            "Estado": "Entregado" if it.is_completed else "Cancelado",
        }

    (folder / "notas.csv").write_bytes(records([row(it) for it in work], ";").encode())
    return folder / "notas.csv", of_notes(city)


LAYOUTS: list[Callable[[Path, City, list[Offer]], Written]] = [
    uber_2021,
    uber_2025,
    argyle,
    argyle,
    english_notes,
    spanish_notes,
]
