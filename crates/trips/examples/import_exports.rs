//! Reads exports as `ledgerline contribute` does, for `web/test/support/importers.ts`: a case a line in, an outcome a line out.

use std::collections::BTreeMap;

use ledgerline_query::{Origin, Schema};
use ledgerline_trips::import::{Export, File, ImportError, Question, Source, import};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct Case {
    cities: Vec<String>,
    platforms: Vec<String>,
    files: Vec<File>,
    /// What the driver says.
    fields: BTreeMap<String, Source>,
    #[serde(default)]
    ignored: Vec<String>,
    #[serde(default)]
    renames: BTreeMap<String, String>,
    /// Whether they ignore each column that they are asked about, or add it to the likeliest field where that is a sum.
    answer: Option<String>,
}

fn outcome(case: Case) -> Result<Value, ImportError> {
    let mut export = Export::open(case.files)?;
    export.recipe.renames = case.renames;
    case.ignored.iter().try_for_each(|column| export.ignore(column))?;
    case.fields.into_iter().try_for_each(|(field, said)| export.tell(field, said))?;
    for Question { column, field, .. } in export.questions().into_iter().filter(|_| case.answer.is_some()) {
        if case.answer.as_deref() == Some("add") && (field.ends_with("_cents") || field.ends_with("_s")) {
            let plus = vec![Source { column: Some(column), ..Source::default() }];
            export.tell(field.into(), Source { plus, ..Source::default() })?;
        } else {
            export.ignore(&column)?;
        }
    }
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
            ImportError::Unused(questions) => json!({"asks": questions}),
            ImportError::Doubts(doubts) => {
                json!({"doubts": Vec::from_iter(doubts.iter().map(|it| json!({"row": it.row, "reason": it.reason})))})
            }
            ImportError::LeftOut(lost) => json!({"lost": lost}),
            why => json!({"refused": why.to_string()}),
        });
        println!("{outcome}");
    }
    Ok(())
}
