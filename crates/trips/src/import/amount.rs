//! Decimal text as a whole number of seconds, metres or cents. No float is involved, so every machine agrees.

use std::collections::HashMap;
use std::sync::LazyLock;

use regex_lite::Regex;

/// By the last word of a field's name: each unit, as a fraction of the field's own.
type Units = HashMap<String, HashMap<String, (u128, u128)>>;

static UNITS: LazyLock<Units> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../recipes/units.json")).expect("the tests read it"));
static DECIMAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\$?(\d{1,3}(?:,\d{3}){1,3}|\d{1,12}|)(?:\.(\d{1,18})\d*)?$").expect("the tests compile it")
});

/// The amount in `field`'s own unit, with a half rounded up.
pub fn amount(text: &str, field: &str, unit: Option<&str>) -> Result<u128, String> {
    let parts = DECIMAL.captures(text).map(|it| (it[1].replace(',', ""), it.get(2).map_or("", |it| it.as_str())));
    let digits = parts.and_then(|(whole, part)| Some(((whole + part).parse::<u128>().ok()?, part.len() as u32)));
    let (digits, places) = digits.ok_or_else(|| format!("\"{text}\" is not a number of zero or more"))?;
    let (times, over) = match unit {
        Some(unit) => {
            let known = field.rsplit('_').next().and_then(|kind| UNITS.get(kind)?.get(&unit.to_lowercase()));
            *known.ok_or_else(|| format!("\"{unit}\" is not a unit for it"))?
        }
        None if digits.is_multiple_of(10u128.pow(places)) => (1, 1),
        None => return Err(format!("\"{text}\" is not a whole number")),
    };
    let over = over * 10u128.pow(places);
    Ok((digits * times + over / 2) / over)
}
