//! Questions that are made to be costly to plan: one form inside itself, one item over and over, aliases of aliases.

use std::sync::{Arc, LazyLock};

use ledgerline_engine::{Job, Terms};
use ledgerline_query::{Format, Plan, Question, Refusal, Schema, StandardErrors};
use ledgerline_sharing::Digest;
use ledgerline_trips::{cities, default_platforms};

use super::Dice;

/// As many cities as a charter may have.
static FORMAT: LazyLock<Arc<Format>> =
    LazyLock::new(|| Format::new(&Schema::new(cities(512), default_platforms()).expect("the lists are valid")).into());

/// In a form, `@` is a number, `?` a condition, `$` a key, and `#` an integer that differs from one copy to the next.
const NUMBERS: [&str; 9] = [
    "tip_cents",
    "#",
    "hourly_pay",
    "rider_fare_cents",
    "hour(started_at)",
    "day(started_at)",
    "duration_s",
    "#.5",
    "minute(started_at)",
];
const ARITHMETIC: [&str; 20] = [
    "nullif(@, #)",
    "CASE @ WHEN # THEN 1 WHEN 2 THEN @ END",
    "CASE WHEN ? THEN @ ELSE @ END",
    "abs(@)",
    "coalesce(@, @)",
    "least(@, @, @)",
    "pow(@, 4)",
    "(@ + @)",
    "(@ * @)",
    "(@ // @)",
    "(@ % #)",
    "(@ / @)",
    "(# / @)",
    "(?)::INT",
    "if(?, @, NULL)",
    "round(@, -1)",
    "log(@)",
    "CAST(CASE (@) WHEN 1 THEN 1 END AS INT)",
    "f(a = @ b)",
    "(SELECT @)",
];
const CONDITIONS: [&str; 12] = [
    "@ > #",
    "@ = @",
    "city < 'm#'",
    "started_at > '2024-03-01 10:00:00'",
    "date_trunc('month', started_at) > '2024-03-01'",
    "$ = $",
    "@ IS NULL",
    "@ BETWEEN @ AND @",
    "@ IN (#, @, 3)",
    "(? OR NOT ?)",
    "(? AND ?)",
    "(?) = (?)",
];
const KEYS: [&str; 9] = [
    "city",
    "platform",
    "hour(started_at)",
    "date_trunc('month', started_at)",
    "date_trunc('week', started_at)",
    "least(greatest(@ // 1, 0), 2000)",
    "(?)",
    "CASE WHEN ? THEN city ELSE platform END",
    "hour(started_at) * 31 + day(started_at)",
];
const AGGREGATES: [&str; 10] = [
    "sum(@)",
    "median(@)",
    "avg(@)",
    "count(*) FILTER (WHERE ?)",
    "count(DISTINCT driver_id) FILTER (WHERE ?)",
    "sum(@) // sum(@)",
    "quantile_disc(@, [0.1, 0.5, 0.#])",
    "corr(@, @)",
    "count(DISTINCT $)",
    "quantile_disc(hourly_pay, 0.1#)",
];
const TERMS: [&str; 6] = ["I(@)", "factor($)", "log(@)", "I(@):factor($)", "(I(@) + factor($) + I(@))^200", "I(@^4)"];
/// What the parser chains in a loop, with no limit of its own.
const LINKS: [&str; 18] = [
    "+1",
    "*a",
    "::a",
    "::a[]",
    "[]",
    "[1]",
    ".a",
    "=1",
    "!",
    " IS NULL",
    " IN(1)",
    " OR 1",
    " AND 1",
    " AT TIME ZONE a",
    " UNION SELECT 1",
    " JOIN a",
    " PIVOT(sum(a) FOR b IN(1))",
    "||''",
];
/// Places for a chain, some of which are printed by the binder and some by the parser.
const FRAMES: [&str; 10] = [
    "SELECT @ FROM trips",
    "SELECT f(@) FROM trips",
    "SELECT count(*) FROM trips WHERE @",
    "SELECT count(*) FROM trips GROUP BY @",
    "SELECT count(*) FROM (SELECT @) a",
    "SELECT count(*) FROM (SELECT 1 FROM @)",
    "SELECT (@).1.* FROM trips",
    "SELECT a.(@) FROM trips",
    "SELECT (@) -> 1 FROM trips LIMIT 1 LIMIT 1",
    "wait_s ~ I(@)",
];
/// The stack of a node's threads.
const STACK: usize = 2 << 20;
const MOST_BYTES: usize = 16 << 10;

/// Plans and costs a question as its home would, on a network with no reviewers.
pub fn plan(question: &Question) -> Result<Job, Refusal> {
    plan_with(0, question)
}

/// The same with so many.
pub fn plan_with(reviewers: u32, question: &Question) -> Result<Job, Refusal> {
    let terms = Terms { min_drivers: 10, rows: 1 << 20, seed: Digest::default() };
    let job = Job::new(FORMAT.clone(), Plan::to_run(FORMAT.schema(), question, reviewers)?, terms)?;
    _ = (job.plan().explain(), job.cost());
    Ok(job)
}

/// Bytes that begin with a space are the question's own text. Others are the choices that write one.
pub fn question(bytes: &[u8]) -> Question {
    let Some(text) = bytes.strip_prefix(b" ").map(String::from_utf8_lossy) else {
        return Writer { dice: Dice::new(bytes) }.question();
    };
    if text.contains('~') {
        return Question::Regression { formula: text.into(), filter: None, errors: StandardErrors::Cluster };
    }
    Question::Sql(text.into())
}

/// A question of up to three long chains, one on the end of another, which fill all the room that there is.
pub fn deep_question(bytes: &[u8]) -> Question {
    let mut writer = Writer { dice: Dice::new(bytes) };
    let (frame, mut chain) = (writer.pick(&FRAMES), writer.pick(&["1", "1::int", "trips"]).to_owned());
    for is_last in [false, false, true] {
        let link = writer.pick(&LINKS);
        let room = (MOST_BYTES - frame.len() - chain.len()) / link.len();
        chain += &link.repeat(if is_last { room } else { room * writer.dice.below(9) / 8 });
    }
    question(format!(" {}", frame.replace('@', &chain)).as_bytes())
}

/// [Plans](plan) a question with no more stack than a node has. An overflow ends the process.
pub fn plan_as_a_node(question: Question) -> Result<(), Refusal> {
    let both_ways = move || plan(&question).and_then(|_| plan_with(2, &question)).map(drop);
    let planner = std::thread::Builder::new().stack_size(STACK).spawn(both_ways);
    planner.expect("a thread can be started").join().expect("planning does not panic")
}

struct Writer {
    dice: Dice,
}

impl Writer {
    fn question(&mut self) -> Question {
        let (filter, keys, items) =
            (self.list(&CONDITIONS, " OR "), self.list(&KEYS, ", "), self.list(&AGGREGATES, ", "));
        let text = match self.dice.below(5) {
            0 => format!("SELECT {items} FROM trips WHERE {filter}"),
            1 => format!("SELECT {items} FROM trips GROUP BY {keys}"),
            2 => {
                let inner = format!("SELECT {} AS x FROM trips GROUP BY driver_id, {keys}", self.one(&AGGREGATES, 2));
                format!("SELECT median({}) FROM ({inner})", self.nest().replace("tip_cents", "x"))
            }
            3 => {
                let form = self.pick(&ARITHMETIC[..13]).replace('?', "@ > 1");
                let alias = |at: usize| format!(", {} AS a{}", form.replace('@', &format!("a{at}")), at + 1);
                format!("SELECT count(*) AS a0{} FROM trips", String::from_iter((0..self.dice.below(32)).map(alias)))
            }
            _ => {
                let errors = [StandardErrors::Classical, StandardErrors::Hc1, StandardErrors::Cluster];
                let (errors, absorbed) = (errors[self.dice.below(3)], self.pick(&["", " | city", " | driver_id"]));
                let formula = format!("wait_s ~ {}{absorbed}", self.list(&TERMS, " + "));
                return Question::Regression { formula, filter: self.dice.one_in(2).then_some(filter), errors };
            }
        };
        Question::Sql(text.replace('#', "7"))
    }

    fn pick(&mut self, forms: &[&'static str]) -> &'static str {
        forms[self.dice.below(forms.len())]
    }

    /// Usually one or two items, and else as many copies of one as a third of a question has room for.
    fn list(&mut self, forms: &[&'static str], joint: &str) -> String {
        let first = self.one(forms, 2);
        let items = match self.dice.below(6) {
            0..3 => vec![first],
            3 => vec![first, self.one(forms, 1)],
            4 => vec![first; self.dice.below(32) + 1],
            _ => vec![first.clone(); (MOST_BYTES / 3 / (first.len() + 8)).max(1)],
        };
        Vec::from_iter(items.iter().zip(1..).map(|(item, at)| item.replace('#', &at.to_string()))).join(joint)
    }

    fn one(&mut self, forms: &[&'static str], depth: usize) -> String {
        let form = self.pick(forms);
        self.fill(form, depth)
    }

    fn fill(&mut self, form: &str, depth: usize) -> String {
        let hole = |sign: char| match (sign, depth) {
            ('@', 0) => self.pick(&NUMBERS).to_owned(),
            ('?', 0) => self.one(&CONDITIONS[..5], 0),
            ('$', 0) => self.pick(&KEYS[..5]).to_owned(),
            ('@', _) => match self.dice.below(5) {
                0..3 => self.fill("@", 0),
                3 => self.one(&ARITHMETIC[..17], depth - 1),
                _ => self.nest(),
            },
            ('?', _) => self.one(&CONDITIONS, depth - 1),
            ('$', _) => self.one(&KEYS, depth - 1),
            _ => sign.to_string(),
        };
        form.chars().map(hole).collect()
    }

    /// One form, put in one of its own holes again and again.
    fn nest(&mut self) -> String {
        let form = self.pick(&ARITHMETIC).replace('?', "@ > #");
        let holes = Vec::from_iter(form.match_indices('@').map(|(at, _)| at));
        let at = holes[self.dice.below(holes.len())];
        let (before, after) = (self.fill(&form[..at], 0), self.fill(&form[at + 1..], 0));
        let depth = [2, 3, 5, 8, 13, 22, 44, 60][self.dice.below(8)];
        format!("{}{}{}", before.repeat(depth), self.fill("@", 0), after.repeat(depth))
    }
}
