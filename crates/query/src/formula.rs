//! Formulas as R writes them, bound and checked. A variable is parsed as SQL, so terms and keys are spelt alike.

mod terms;

use std::ops::Range;

use sqlparser::ast;

pub(crate) use self::terms::Term;
use self::terms::{Expansion, split};
use crate::bind::{self, Call, Scope};
use crate::check::{self, Input, Type};
use crate::tree::{Named, Relation, Scalar, Style, Tree, trip_columns};
use crate::{Refusal, Schema, StandardErrors, sql};

/// What may follow a formula, after a comma, as an argument follows one in R.
pub(crate) const DROPS_THIN: &str = "thin = drop";

/// What comes before that, if a formula ends with it.
pub(crate) fn without_option(text: &str) -> Option<&str> {
    let (model, option) = text.rsplit_once(',')?;
    option.split('=').map(str::trim).eq(DROPS_THIN.split(" = ")).then_some(model)
}

/// A regression, with its names resolved.
pub(crate) struct Formula {
    /// The trips.
    pub selection: Tree,
    /// The response comes first.
    pub variables: Vec<Variable>,
    pub terms: Vec<Term>,
    pub has_intercept: bool,
    pub absorbed: Option<Variable>,
    pub drops_thin: bool,
    pub text: String,
    pub filter: Option<String>,
    pub errors: StandardErrors,
}

pub(crate) struct Variable {
    pub of: Named,
    pub is_factor: bool,
    /// The constants that name the levels which are made one.
    pub pooled: Vec<Scalar>,
    /// Where the formula has it.
    pub places: Vec<Range<usize>>,
}

impl Variable {
    /// `text` is a part of the formula. Text and conditions are factors, as in R.
    fn new(
        schema: &Schema,
        labels: Option<&Schema>,
        formula: &str,
        text: &str,
        is_absorbed: bool,
    ) -> Result<Self, Refusal> {
        let unsupported = || Refusal::Term(if text.is_empty() { "an empty term" } else { text }.to_owned());
        let expr = sql::variable(text).map_err(|_| unsupported())?;
        let call = Call::new(&expr).filter(Call::is_plain);
        let mut pooled: &[_] = &[];
        let (inner, is_factor) = match call.as_ref().map(|call| (call.name.as_str(), &call.arguments[..])) {
            Some(("factor" | "c", [inner])) => (*inner, true),
            Some(("pool", [inner, levels @ ..])) if !levels.is_empty() => {
                pooled = levels;
                (*inner, true)
            }
            Some(("i", [inner])) => (*inner, is_absorbed),
            _ if call.is_some() || matches!(expr, ast::Expr::Identifier(_)) => (&expr, is_absorbed),
            _ => return Err(unsupported()),
        };
        // R puts no spaces around a power or a quotient.
        let is_power = text.contains('^') || text.contains("**");
        let name = match pooled {
            [_, ..] => format!("pool({inner})"),
            _ if is_power => text.to_owned(),
            _ => expr.to_string().replace(" / ", "/"),
        };
        let (types, texts) = (Type::of_trips(), trip_columns());
        let (scope, input) = (Scope::of_formula(schema, &texts), Input { labels, types: &types, texts: &texts });
        let scalar = scope.scalar(inner)?;
        let pooled = pooled.iter().map(|level| scope.scalar(level)).collect::<Result<Vec<_>, _>>()?;
        pooled.iter().all(|level| matches!(level, Scalar::Constant(_))).then_some(()).ok_or_else(unsupported)?;
        input.compare(&scalar, Relation::Equal, pooled.iter())?;
        let is_factor = match input.passed_on(&scalar)? {
            Type::Driver if !is_absorbed => {
                return Err(Refusal::expression(
                    name,
                    "write `| driver_id` at the end, which gives no driver a coefficient",
                ));
            }
            Type::Fraction if is_factor => return Err(Refusal::Key(name)),
            other => is_factor || !other.is_number(),
        };
        let start = text.as_ptr().addr() - formula.as_ptr().addr();
        Ok(Self {
            of: Named { name, scalar },
            is_factor,
            pooled,
            places: Vec::from_iter(std::iter::once(start..start + text.len())),
        })
    }

    /// R tells variables apart by name: `x:I(x)` is a square, where `x:x` is `x`.
    fn is(&self, other: &Self) -> bool {
        let name = |of: &Self| of.of.name.to_lowercase().replace([' ', '"'], "");
        self.of.scalar == other.of.scalar && self.pooled == other.pooled && name(self) == name(other)
    }

    pub fn print(&self, style: Style) -> String {
        let text = self.of.scalar.print(&trip_columns(), style);
        let pooled = Vec::from_iter(self.pooled.iter().map(|level| level.print(&[], style))).join(", ");
        match (self.is_factor, style) {
            (true, Style::Words) if !pooled.is_empty() => format!("each value of {text}, with {pooled} taken as one"),
            (true, _) if !pooled.is_empty() => format!("pool({text}, ?)"),
            (true, Style::Words) => format!("each value of {text}"),
            (true, _) => format!("factor({text})"),
            (false, Style::Words) => text,
            (false, _) => format!("I({text})"),
        }
    }
}

impl Formula {
    pub fn new(
        schema: &Schema,
        labels: Option<&Schema>,
        text: &str,
        filter: Option<&str>,
        errors: StandardErrors,
    ) -> Result<Self, Refusal> {
        let malformed = || Refusal::Term(text.to_owned());
        let model = without_option(text);
        let [(_, left), (_, right)] = split(model.unwrap_or(text), &['~'])[..] else { return Err(malformed()) };
        let mut variables = vec![Variable::new(schema, labels, text, left, false)?];
        if variables[0].is_factor {
            return Err(Refusal::Term(format!("{left} as the response")));
        }
        let (right, absorbed) = match split(right, &['|'])[..] {
            [(_, right)] => (right, None),
            [(_, right), (_, absorbed)] => (right, Some(Variable::new(schema, labels, text, absorbed, true)?)),
            _ => return Err(malformed()),
        };
        let number = |part: &str| {
            let new = Variable::new(schema, labels, text, part, false)?;
            crate::budget::spend(8 * variables.len());
            let at = variables.iter().position(|it| it.is(&new)).unwrap_or(variables.len());
            match variables.get_mut(at) {
                Some(known) => known.places.extend(new.places),
                None => variables.push(new),
            }
            Ok(at)
        };
        let mut expansion = Expansion { variable: number, has_intercept: true };
        let mut terms = expansion.terms(right)?;
        let has_intercept = expansion.has_intercept || absorbed.is_some();
        terms.retain(|term| *term != Term::from([0]));

        let selection = bind::selection(schema, filter.map(sql::expression).transpose()?.as_ref())?;
        check::tree(labels, &selection)?;
        Ok(Self {
            selection,
            variables,
            terms,
            has_intercept,
            absorbed,
            drops_thin: model.is_some(),
            text: text.to_owned(),
            filter: filter.map(str::to_owned),
            errors,
        })
    }

    /// Each term, with its variables joined by some sign.
    pub fn printed_terms(&self, joint: &str, style: Style) -> Vec<String> {
        let variables = Vec::from_iter(self.variables.iter().map(|variable| variable.print(style)));
        let term = |term: &Term| Vec::from_iter(term.iter().map(|&at| variables[at].as_str())).join(joint);
        self.terms.iter().map(term).collect()
    }

    /// The variables whose terms were taken out. Each still leaves out the trips on which it is NULL.
    pub fn unused(&self) -> impl Iterator<Item = &Variable> {
        let is_unused = |at: &usize| self.terms.iter().all(|term| !term.contains(at));
        (1..self.variables.len()).filter(is_unused).map(|at| &self.variables[at])
    }

    /// It, with no constants.
    pub fn template(&self) -> String {
        let print = |variable: &Variable| variable.print(Style::Template);
        let unused = self.unused().map(|variable| format!(" - {}", print(variable)));
        format!(
            "{}\nREGRESS {} ~ {}{}{}{}\nERRORS {:?}{}",
            self.selection.template(),
            print(&self.variables[0]),
            u8::from(self.has_intercept),
            String::from_iter(self.printed_terms(":", Style::Template).iter().map(|term| format!(" + {term}"))),
            String::from_iter(unused),
            String::from_iter(self.absorbed.iter().map(|key| format!(" | {}", print(key)))),
            self.errors,
            if self.drops_thin { "\nTHIN drop" } else { "" },
        )
    }
}
