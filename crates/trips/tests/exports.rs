//! Exports from apps. The web page's tests read the same files, and expect the same.

use std::path::{Path, PathBuf};

use ledgerline_query::Schema;
use ledgerline_trips::Reader;
use ledgerline_trips::import::{Recipe, Table, import};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/exports").join(name)
}

fn table(name: &str) -> Table {
    Table::parse(&std::fs::read_to_string(path(name)).unwrap()).unwrap()
}

fn decode<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn expected() -> (Schema, Vec<Value>) {
    let expected: Value = serde_json::from_slice(&std::fs::read(path("expected.json")).unwrap()).unwrap();
    (Schema::new(decode(&expected["cities"]), decode(&expected["platforms"])).unwrap(), decode(&expected["cases"]))
}

#[test]
fn each_export_gives_its_trips_and_the_reason_for_every_other_row() {
    let (schema, cases) = expected();
    for case in cases {
        let table = table(case["file"].as_str().unwrap());
        let mut recipe = Recipe::of(&table);
        recipe.renames = decode(&case["renames"]);
        recipe.fields.append(&mut decode(&case["fields"]));
        let imported = import(&table, &recipe, &schema).unwrap();
        assert_eq!(recipe.name, case["name"]);
        assert_eq!(json!(imported), json!({"trips": case["trips"], "skipped": case["skipped"]}));
    }
}

#[test]
fn an_export_that_lacks_a_field_is_refused_whole() {
    let table = table("argyle.json");
    let error = import(&table, &Recipe::of(&table), &expected().0).unwrap_err();
    assert_eq!(error.to_string(), "nothing says where to find city");
}

#[test]
fn the_canonical_recipe_reads_a_good_row_as_the_strict_reader_does() {
    let (schema, file) = (expected().0, tempfile::NamedTempFile::new().unwrap());
    let text = std::fs::read_to_string(path("canonical.csv")).unwrap().lines().take(3).collect::<Vec<_>>().join("\n");
    std::fs::write(&file, &text).unwrap();
    let (strict, table) = (Reader::own(&file, &schema).unwrap().next().unwrap().unwrap(), Table::parse(&text).unwrap());
    assert_eq!(import(&table, &Recipe::of(&table), &schema).unwrap().trips, strict.trips.unwrap());
}
