//! Reads exports as `ledgerline contribute` does, for `web/test/odd-files.test.ts`: a case a line in, an outcome a line out.

use std::collections::BTreeMap;

use ledgerline_query::{Origin, Schema};
use ledgerline_trips::import::{Export, File, ImportError, Source, import};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct Case {
    cities: Vec<String>,
    platforms: Vec<String>,
    files: Vec<File>,
    /// What the driver says.
    fields: BTreeMap<String, Source>,
}

fn outcome(case: Case) -> Result<Value, ImportError> {
    let mut export = Export::open(case.files)?;
    case.fields.into_iter().try_for_each(|(field, said)| export.tell(field, said))?;
    let imported = import(&export, &Schema::new(case.cities, case.platforms).expect("the lists are good"))?;
    let mut outcome = json!(imported);
    if let Origin::Export { traits } = imported.origin {
        for (index, traits) in traits.into_iter().enumerate() {
            for (name, value) in json!(traits).as_object().into_iter().flatten() {
                outcome["trips"][index][name] = value.clone();
            }
        }
    }
    Ok(outcome)
}

fn main() -> std::io::Result<()> {
    for line in std::io::stdin().lines() {
        let outcome = outcome(serde_json::from_str(&line?)?).unwrap_or_else(|why| match why {
            ImportError::Unmapped(_) | ImportError::MissingColumn(_) => json!({"asks": true}),
            why => json!({"refused": why.to_string()}),
        });
        println!("{outcome}");
    }
    Ok(())
}
