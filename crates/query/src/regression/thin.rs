//! The refusal of a regression that has thin levels, and the questions that would do without them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::{Question, Regression, StandardErrors, Value};

/// How many thin cells a refusal names.
const SHOWN: usize = 5;
/// How much it says of the cells that pass an audit.
const SHOWN_CHARACTERS: usize = 1000;

/// In a filter, what follows this leaves out thin cells. Whoever reads the answer can then check the fit as its analyst does.
const THIN_CELLS: &str = "/* thin cells */ ";

/// How a regression was written, so that it can be written again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Wording {
    pub formula: String,
    pub filter: Option<String>,
    pub errors: StandardErrors,
    /// For each factor that is one plain variable, its key as SQL, and where the formula has the variable.
    pub factors: BTreeMap<usize, (String, Vec<Range<usize>>)>,
}

/// The cells of a regression that have too few drivers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thin {
    /// The first few, as R would name their terms. After an audit, only which they are not.
    pub names: String,
    /// The question with each factor's thin levels made one, if it has any.
    pub pooled: Option<Box<Question>>,
    /// The question without the trips of its thin levels and pairs of levels.
    pub dropped: Option<Box<Question>>,
    /// Whether only new drivers counted. The outputs do not say, so it is for whoever knows the edition to set.
    pub counts_only_new: bool,
    /// Whether it takes in small cities, whose drivers did not count.
    pub(crate) is_partly_small: bool,
    remedy: &'static str,
}

impl Thin {
    /// That of an audited regression, given the cells that pass, and each factor's levels that have none. It cannot tell thin
    /// cells from empty ones, since a thin cell's name may be all that there is to know of a trip.
    pub(crate) fn outside(passing: &[String], wording: &Wording, levels: &BTreeMap<usize, Vec<Value>>) -> Self {
        if passing.is_empty() {
            let remedy = "leave a factor or a condition out, or widen the selection; --explain shows the grid";
            return Self {
                names: "each cell of its grid".into(),
                pooled: None,
                dropped: None,
                counts_only_new: false,
                is_partly_small: false,
                remedy,
            };
        }
        let mut shown = passing.join("; ");
        if let Some((end, _)) = shown.char_indices().nth(SHOWN_CHARACTERS) {
            shown.replace_range(end.., "...");
        }
        let pooled = wording.pooled(levels).map(Box::new);
        let remedy = match pooled {
            Some(_) => {
                "ask again with --thin drop, which ends the formula with `, thin = drop` and fits those cells alone, or \
                 with --thin pool, which makes one level of those that have no such cell"
            }
            None => {
                "ask again with --thin drop, which ends the formula with `, thin = drop` and fits those cells alone"
            }
        };
        let Wording { formula, filter, errors, .. } = wording.clone();
        let dropped = Some(Question::Regression { formula, filter, errors }.dropping_thin().into());
        Self {
            names: format!("some cell other than those that have enough ({shown})"),
            pooled,
            dropped,
            counts_only_new: false,
            is_partly_small: false,
            remedy,
        }
    }
}

impl fmt::Display for Thin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let trips = if self.counts_only_new { "new trips" } else { "trips" };
        let small = if self.is_partly_small { ", and trips in small cities make no driver count" } else { "" };
        write!(f, "too few drivers have {trips} in {}{small}; {}", self.names, self.remedy)
    }
}

/// Some levels of a factor, by its number.
type Levels = (usize, Vec<Value>);

impl Regression {
    /// Given the thin cells, numbered through all the groupings.
    pub(crate) fn thin(&self, wording: &Wording, thin: &[u32]) -> Thin {
        let all = Vec::from_iter(self.groupings.iter().flat_map(|it| (0..it.cells()).map(move |cell| (it, cell))));
        let cells = Vec::from_iter(thin.iter().filter(|&&at| at > 0).filter_map(|&at| all.get(at as usize).copied()));
        let mut names = Vec::from_iter(cells.iter().take(SHOWN).map(|(grouping, cell)| grouping.name(*cell)));
        names.extend(cells.is_empty().then(|| "the selection".to_owned()));
        names.extend((cells.len() > SHOWN).then(|| format!("and {} more", cells.len() - SHOWN)));

        // A pair is filed under its second level, and left out if either level is thin by itself.
        let mut levels = BTreeMap::<usize, Vec<Value>>::new();
        let mut pairs = BTreeMap::<_, Vec<Value>>::new();
        for (grouping, cell) in cells {
            let own = Vec::from_iter(self.factors_of(grouping).into_iter().zip(grouping.labels(cell)));
            let is_thin =
                |(factor, label): &(usize, Value)| levels.get(factor).is_some_and(|thin| thin.contains(label));
            match &own[..] {
                [(factor, label)] => levels.entry(*factor).or_default().push(label.clone()),
                [first, second] if !own.iter().any(is_thin) => {
                    pairs.entry((second.clone(), first.0)).or_default().push(first.1.clone())
                }
                _ => {}
            }
        }
        let pairs =
            pairs.into_iter().map(|(((second, label), first), labels)| vec![(first, labels), (second, vec![label])]);
        let sets = Vec::from_iter(levels.clone().into_iter().map(|level| vec![level]).chain(pairs));
        let (pooled, dropped) = (wording.pooled(&levels).map(Box::new), wording.dropped(&sets).map(Box::new));
        let remedy = match (&pooled, &dropped) {
            (Some(_), _) => {
                "pool such levels into one with --thin pool, which writes pool(key, 'a', 'b'), or drop their trips with \
                 --thin drop; a factor that is absorbed, as in `| city`, may have thin levels if the errors \
                 are classical"
            }
            (None, Some(_)) => "drop those trips with --thin drop, or leave a factor out",
            (None, None) => "filter those trips out, or widen the selection",
        };
        Thin { names: names.join(", "), pooled, dropped, counts_only_new: false, is_partly_small: false, remedy }
    }
}

impl Wording {
    /// Each of some conditions, on the trips that the question chooses.
    pub(crate) fn within(&self, cells: &[String]) -> Vec<String> {
        let Some(filter) = &self.filter else { return cells.to_vec() };
        // A comment would take the bracket with it.
        let end = if filter.contains("--") { "\n" } else { "" };
        cells.iter().map(|cell| format!("({filter}{end}) AND ({cell})")).collect()
    }

    fn pooled(&self, levels: &BTreeMap<usize, Vec<Value>>) -> Option<Question> {
        let Self { formula, filter, factors, errors } = self;
        let mut edits = BTreeMap::new();
        for (factor, labels) in levels {
            let (key, places) = factors.get(factor).filter(|(_, places)| !places.is_empty())?;
            edits.extend(
                places.iter().map(|place| (place.start, (place.clone(), format!("pool({key}, {})", listed(labels))))),
            );
        }
        let mut formula = (!edits.is_empty()).then(|| formula.clone())?;
        edits.into_values().rev().for_each(|(place, pooled)| formula.replace_range(place, &pooled));
        Some(Question::Regression { formula, filter: filter.clone(), errors: *errors })
    }

    /// Without each of some sets of trips, which are those in all of some levels.
    fn dropped(&self, sets: &[Vec<Levels>]) -> Option<Question> {
        let Self { formula, filter, factors, errors } = self;
        let inside = |(factor, labels): &Levels| Some(format!("({}) IN ({})", factors.get(factor)?.0, listed(labels)));
        let outside = |set: &Vec<Levels>| {
            Some(format!("NOT ({})", set.iter().map(inside).collect::<Option<Vec<_>>>()?.join(" AND ")))
        };
        let conditions =
            sets.iter().map(outside).collect::<Option<Vec<_>>>().filter(|_| !sets.is_empty())?.join(" AND ");
        let filter = match filter {
            Some(filter) if filter.contains(THIN_CELLS) => format!("{filter}\nAND {conditions}"),
            Some(filter) => format!("({filter}\n) AND {THIN_CELLS}{conditions}"),
            None => format!("{THIN_CELLS}{conditions}"),
        };
        Some(Question::Regression { formula: formula.clone(), filter: Some(filter), errors: *errors })
    }

    /// The question that this one was made from by [dropping](Self::dropped) cells, if it was.
    pub(crate) fn undropped(&self) -> Option<Question> {
        let (own, _) = self.filter.as_ref()?.split_once(THIN_CELLS)?;
        Some(Question::Regression {
            formula: self.formula.clone(),
            filter: Some(format!("{own}true")),
            errors: self.errors,
        })
    }

    /// All that its analyst wrote.
    pub(crate) fn text(&self) -> String {
        format!("{} {}", self.formula, self.filter.as_deref().unwrap_or_default())
    }
}

/// Some labels, as constants in SQL.
pub(crate) fn listed(labels: &[Value]) -> String {
    let constant = |label: &Value| match label {
        Value::Text(text) => format!("'{}'", text.replace('\'', "''")),
        Value::Date(date) => format!("DATE '{date}'"),
        other => other.to_string(),
    };
    Vec::from_iter(labels.iter().map(constant)).join(", ")
}
