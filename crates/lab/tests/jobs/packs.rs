//! Packing on shares gives what the format gives in the clear, and refuses rows that would not come back.

use ledgerline_engine::{Unpacked, elements_of, pack, spell, split, unpack};
use ledgerline_lab::sim::{Cast, Step, calmly};
use ledgerline_query::{Attribute, Format, Schema};
use ledgerline_sharing::{Field, Fp, Prg, Seed, Shares};

const SEED: Seed = Seed([7; 32]);
const RUNS: [usize; 3] = [4, 12, 8];
const ROWS: usize = 24;

fn format() -> Format {
    let names = |count| Vec::from_iter((0..count).map(|at| format!("n{at}")));
    Format::new(&Schema::new(names(5), names(3)).unwrap())
}

/// The stored columns of three runs with their padding, and those of their headers. Pay and duration reach every tier.
fn stored(format: &Format) -> [Vec<Vec<Fp>>; 2] {
    let mut trips =
        Vec::from_iter(ledgerline_trips::synthesize(format.schema(), 100, 1).flat_map(|it| it.trips).take(21));
    for (trip, (seconds, cents)) in trips.iter_mut().zip([(1, 131_071), (40, 300), (200, 0), (65_535, 131_071)]) {
        (trip.duration_s, trip.base_pay_cents, trip.tip_cents, trip.bonus_cents) = (seconds, cents, cents, cents);
    }
    let rows = [&trips[..3], &trips[3..13], &trips[13..]].map(|run| format.encode_run(run).unwrap());
    let headers = ["n4", "n0", "n3"].map(|city| format.encode_header(city).unwrap());
    [format.trips().store(&rows.concat()), format.headers().store(&headers.concat())]
}

fn computed(n: usize, input: &[Fp], run: Step<Shares, Shares>) -> Vec<Fp> {
    let cast = Cast::new(n, &SEED);
    let outputs = calmly(&cast, cast.share(input, &mut Prg::new(&SEED)), run);
    cast.reconstruct(&Vec::from_iter(outputs.into_iter().enumerate())).unwrap()
}

/// The elements' columns, or nothing if the committee refuses.
fn packed(n: usize, stored: &[Vec<Vec<Fp>>; 2]) -> Vec<Fp> {
    computed(n, &stored.concat().concat(), |input, cx| {
        Box::pin(async move {
            let format = format();
            let (trips, headers) = input.split_at(ROWS * format.trips().stored_width());
            let columns = |all: &[Fp], len| Unpacked::from_iter(all.chunks(len).map(Shares::from).enumerate());
            let elements = pack(cx, format.pack(), &RUNS, (columns(trips, ROWS), columns(headers, RUNS.len()))).await?;
            Ok(Shares::concat(elements.unwrap_or_default()))
        })
    })
}

#[test]
fn packed_rows_are_the_formats_and_any_columns_come_back_alone() {
    let (format, stored) = (format(), stored(&format()));
    for n in [4, 7] {
        let elements = packed(n, &stored);
        let runs = RUNS.iter().enumerate().flat_map(|(run, &rows)| vec![run; rows]);
        for (row, run) in runs.enumerate() {
            let across = |columns: &[Vec<Fp>], at: usize| Vec::from_iter(columns.iter().map(|column| column[at]));
            let own = Vec::from_iter(elements.chunks(ROWS).map(|column| column[row]));
            assert_eq!(format.pack().unpack(&own), [across(&stored[0], row), across(&stored[1], run)]);
        }
        let some = computed(n, &elements, |input, cx| {
            Box::pin(async move {
                let columns = unpack(cx, &self::format().pack().trips, [0, 30, 150].into(), &input.pieces(4)).await?;
                Ok(Shares::concat(columns.into_values()))
            })
        });
        assert_eq!(some, [0, 30, 150].map(|column| &stored[0][column][..]).concat());
    }
}

#[test]
fn each_column_is_spelt_from_the_fields_of_its_own_elements() {
    let stored = stored(&format());
    let spelt = computed(4, &packed(4, &stored), |input, cx| {
        Box::pin(async move {
            let (format, mut fields, mut columns) = (format(), Vec::new(), Vec::new());
            let staged = &format.pack().staged[0];
            for (element, packed) in input.clone().pieces(4).into_iter().enumerate() {
                let own = staged.elements[element].clone();
                fields.push(Unpacked::from_iter(
                    own.clone().zip(split(cx, staged, element, packed).await?.pieces(own.len())),
                ));
            }
            for column in 0..format.trips().stored_width() {
                let given = elements_of(staged, &[column].into()).into_iter().flat_map(|it| fields[it].clone());
                columns.extend(spell(cx, staged, [column].into(), (ROWS, given.collect())).await?.into_values());
            }
            Ok(Shares::concat(columns))
        })
    });
    assert_eq!(spelt, stored[0].concat());
}

#[test]
fn a_committee_makes_no_pack_of_a_row_or_a_header_that_would_not_come_back() {
    let (format, sound) = (format(), stored(&format()));
    let (tip, _) = format.column(Attribute::Tip).value.terms().next().unwrap();
    for (table, column, value) in [(0, tip, Fp::new(1 << 17)), (0, 1, Fp::new(3)), (1, 1, Fp::ONE)] {
        let mut stored = sound.clone();
        stored[table][column][2] = value;
        assert_eq!(packed(4, &stored), []);
    }
}
