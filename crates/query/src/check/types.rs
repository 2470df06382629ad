//! The types of scalars.

use crate::tree::{Function, Literal, Period, Relation, Scalar, Sign, Style};
use crate::{Attribute, Refusal, Schema, Service, nearest};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Type {
    /// Of NULL alone.
    Null,
    Boolean,
    Integer,
    Fraction,
    /// With the column of `trips` that it is, if it is one.
    Text(Option<Category>),
    Date,
    Moment,
    Driver,
    /// A number that only the analyst's machine works out, from what was opened: a variance, or a root.
    Finished,
    List,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Category {
    City,
    Platform,
    Service,
}

impl Type {
    /// Those of the [columns of `trips`](crate::tree::trip_columns).
    pub fn of_trips() -> Vec<Self> {
        let categories = [Category::City, Category::Platform, Category::Service].map(|it| Self::Text(Some(it)));
        [Self::Driver, Self::Moment]
            .into_iter()
            .chain(categories)
            .chain(Attribute::NUMBERS.map(|_| Self::Integer))
            .collect()
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Null | Self::Integer | Self::Fraction)
    }

    /// The type of a column that has values of both.
    fn common(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Null, only) | (only, Self::Null) => Some(only),
            _ if self == other => Some(self),
            (Self::Text(_), Self::Text(_)) => Some(Self::Text(None)),
            _ => (self.is_number() && other.is_number()).then_some(Self::Fraction),
        }
    }
}

/// The columns that some scalars read.
pub(crate) struct Input<'a> {
    /// The cities and platforms, if slips are looked for.
    pub labels: Option<&'a Schema>,
    pub types: &'a [Type],
    pub texts: &'a [String],
}

impl Input<'_> {
    fn text(&self, scalar: &Scalar) -> String {
        scalar.print(self.texts, Style::Sql)
    }

    fn expected(&self, found: &Scalar, expected: &'static str) -> Refusal {
        Refusal::Constant { found: self.text(found), expected }
    }

    /// The type of something that an answer shows.
    pub fn shown(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        match self.of(scalar)? {
            Type::Driver => Err(Refusal::SinglesOut(self.text(scalar))),
            Type::Moment => Err(Refusal::expression(
                self.text(scalar),
                "compare a moment with a constant, or take a part, such as hour(started_at) or date_trunc('week', started_at)",
            )),
            other => Ok(other),
        }
    }

    /// The type of something that the committees work out.
    pub fn value(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        match self.shown(scalar)? {
            Type::Finished => Err(Refusal::expression(
                self.text(scalar),
                "a variance, correlation or root of aggregates can only be selected or sorted by, with +, -, *, / and round",
            )),
            Type::List => Err(Refusal::expression(self.text(scalar), "select the list, or ask for one fraction")),
            other => Ok(other),
        }
    }

    /// The same, but it may be the driver.
    pub fn passed_on(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        match scalar {
            Scalar::Column(at) if self.types[*at] == Type::Driver => Ok(Type::Driver),
            _ => self.value(scalar),
        }
    }

    pub fn condition(&self, scalar: &Scalar) -> Result<(), Refusal> {
        self.value(scalar)?.common(Type::Boolean).map(drop).ok_or_else(|| self.expected(scalar, "a condition"))
    }

    pub fn number(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        Some(self.value(scalar)?).filter(|it| it.is_number()).ok_or_else(|| self.expected(scalar, "a number"))
    }

    fn integer(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        match self.number(scalar)? {
            Type::Fraction => Err(self.expected(scalar, "a whole number; multiply its decimals out, or use round()")),
            _ => Ok(Type::Integer),
        }
    }

    /// A number, which may be a finished one.
    fn any_number(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        let found = Some(self.shown(scalar)?).filter(|it| it.is_number() || *it == Type::Finished);
        found.ok_or_else(|| self.expected(scalar, "a number"))
    }

    pub fn of(&self, scalar: &Scalar) -> Result<Type, Refusal> {
        match scalar {
            Scalar::Constant(Literal::Null) => Ok(Type::Null),
            Scalar::Constant(Literal::Boolean(_)) => Ok(Type::Boolean),
            Scalar::Constant(Literal::Integer(_)) => Ok(Type::Integer),
            Scalar::Constant(Literal::Decimal(..)) => Ok(Type::Fraction),
            Scalar::Constant(Literal::Text(_)) => Ok(Type::Text(None)),
            Scalar::Constant(Literal::Moment(at)) => {
                Ok(if *at == at.date().into() { Type::Date } else { Type::Moment })
            }
            Scalar::Column(at) => Ok(self.types[*at]),
            Scalar::Aggregate(_) => Err(Refusal::aggregate(
                self.text(scalar),
                "an aggregate stands in SELECT, HAVING or ORDER BY; to take one of another, use a subquery grouped by driver_id",
            )),
            Scalar::Call(function, arguments) => self.call(*function, arguments, scalar),
        }
    }

    fn call(&self, function: Function, arguments: &[Scalar], whole: &Scalar) -> Result<Type, Refusal> {
        let (first, rest) = (&arguments[0], &arguments[1..]);
        let each = |check: fn(&Self, &Scalar) -> Result<Type, Refusal>, mut of: &mut dyn Iterator<Item = &Scalar>| {
            (&mut of).try_fold(Type::Null, |common, next| match (common, check(self, next)?) {
                (Type::Finished, _) | (_, Type::Finished) => Ok(Type::Finished),
                (_, own) => common
                    .common(own)
                    .ok_or_else(|| Refusal::expression(self.text(whole), "give it values of one type")),
            })
        };
        let results = |arms: &[Scalar]| each(Self::value, &mut arms.chunks(2).filter_map(<[_]>::last));
        let truth = |checked: Result<(), Refusal>| checked.map(|()| Type::Boolean);
        match function {
            Function::Arithmetic(Sign::Divide | Sign::Remainder) | Function::Log => {
                each(Self::integer, &mut arguments.iter())
                    .map(|it| if function == Function::Log { Type::Fraction } else { it })
            }
            Function::Arithmetic(sign) => Ok(match each(Self::any_number, &mut arguments.iter())? {
                Type::Null | Type::Integer => {
                    if sign == Sign::Over {
                        Type::Fraction
                    } else {
                        Type::Integer
                    }
                }
                other => other,
            }),
            Function::Round(digits) => {
                self.any_number(first).map(|it| if it == Type::Fraction && digits <= 0 { Type::Integer } else { it })
            }
            Function::Sqrt => self.any_number(first).map(|_| Type::Finished),
            Function::Abs | Function::Least | Function::Greatest | Function::Power(_) => {
                each(Self::number, &mut arguments.iter())
            }
            Function::Compare(relation) => truth(self.compare(first, relation, rest.iter())),
            Function::Between => truth(self.compare(first, Relation::AtLeast, rest.iter())),
            Function::In => truth(self.compare(first, Relation::Equal, rest.iter())),
            Function::And | Function::Or | Function::Not => {
                truth(arguments.iter().try_for_each(|it| self.condition(it)))
            }
            Function::IsNull => match first {
                Scalar::Column(at) if matches!(self.types[*at], Type::Driver | Type::Moment) => Ok(Type::Boolean),
                _ => truth(self.value(first).map(drop)),
            },
            Function::Case => {
                arguments.chunks_exact(2).try_for_each(|arm| self.condition(&arm[0])).and_then(|()| results(arguments))
            }
            Function::Switch => self
                .compare(first, Relation::Equal, rest.chunks_exact(2).map(|arm| &arm[0]))
                .and_then(|()| results(rest)),
            Function::NullIf => {
                let own = self.value(first)?;
                self.compare_with([own, self.of(&rest[0])?], first, Relation::Equal, &rest[0]).map(|()| own)
            }
            Function::Coalesce => each(Self::value, &mut arguments.iter()),
            Function::ToInteger | Function::ToFraction => match (self.value(first)?, function) {
                (Type::Null | Type::Boolean | Type::Integer, Function::ToInteger) => Ok(Type::Integer),
                (Type::Fraction, Function::ToInteger) => {
                    Err(Refusal::expression(self.text(whole), "write round(x), or a // b"))
                }
                (Type::Null | Type::Boolean | Type::Integer | Type::Fraction, _) => Ok(Type::Fraction),
                _ => Err(self.expected(first, "a number or a condition")),
            },
            Function::Part(_) | Function::Truncate(_) => match (self.of(first)?, function) {
                (Type::Moment, Function::Part(_)) if first.reads_a_column() => Ok(Type::Integer),
                (Type::Moment, _) if first.reads_a_column() => Ok(Type::Date),
                (Type::Date, Function::Truncate(Period::Day)) => Ok(Type::Date),
                _ => Err(self.expected(first, "started_at")),
            },
            Function::List => arguments.iter().try_for_each(|it| self.of(it).map(drop)).map(|()| Type::List),
        }
    }

    pub fn compare<'s>(
        &self,
        subject: &Scalar,
        relation: Relation,
        others: impl Iterator<Item = &'s Scalar>,
    ) -> Result<(), Refusal> {
        let (own, mut has_text, mut has_time) = (self.of(subject)?, false, false);
        let mut common = Type::Null;
        for other in others {
            let kind = self.of(other)?;
            if own == Type::Null {
                common = common.common(kind).ok_or_else(|| self.expected(other, "values of one type"))?;
            }
            self.compare_with([own, kind], subject, relation, other)?;
            has_text |= matches!(kind, Type::Text(_));
            has_time |= matches!(kind, Type::Date | Type::Moment);
        }
        // DuckDB would read both texts as times.
        if matches!(own, Type::Text(_)) && has_text && has_time {
            return Err(self.expected(subject, "its type before it, as in DATE '2024-03-01'"));
        }
        Ok(())
    }

    /// The types are those of `a` and `b`.
    fn compare_with(&self, [own, other]: [Type; 2], a: &Scalar, relation: Relation, b: &Scalar) -> Result<(), Refusal> {
        let is_time = |it: &Scalar| matches!(it, Scalar::Constant(Literal::Text(_) | Literal::Moment(_)));
        for (kind, subject, constant) in [(own, a, b), (other, b, a)] {
            match (kind, constant) {
                (Type::Moment, _) if is_time(constant) && subject.reads_a_column() => return Ok(()),
                (Type::Text(Some(category)), Scalar::Constant(Literal::Text(label))) => {
                    return if matches!(relation, Relation::Equal | Relation::Unequal) {
                        self.label(category, label)
                    } else {
                        Ok(())
                    };
                }
                (Type::Moment | Type::Driver | Type::Finished | Type::List, _) if !is_time(subject) => {
                    _ = self.value(subject)?
                }
                _ => {}
            }
        }
        match (own, other) {
            (Type::Date, Type::Text(_)) | (Type::Text(_), Type::Date) => Ok(()),
            _ if own.common(other).is_some_and(|common| common != Type::Moment) => Ok(()),
            _ => Err(Refusal::expression(
                format!("comparing {} with {}", self.text(a), self.text(b)),
                "compare numbers with numbers, text with text, and dates with dates such as '2024-03-01'",
            )),
        }
    }

    /// A label that the network does not have matches nothing. But one that is all but another is a slip.
    fn label(&self, category: Category, label: &str) -> Result<(), Refusal> {
        let Some(schema) = self.labels else { return Ok(()) };
        let (column, known) = match category {
            Category::City => ("city", Vec::from_iter(schema.cities().iter().map(String::as_str))),
            Category::Platform => ("platform", Vec::from_iter(schema.platforms().iter().map(String::as_str))),
            Category::Service => ("service", Service::ALL.map(Service::name).into()),
        };
        crate::budget::spend(known.len());
        match (!known.contains(&label)).then(|| nearest::name(label, known)).flatten() {
            Some(known) => Err(Refusal::UnknownLabel { column, found: label.to_owned(), known: known.to_owned() }),
            None => Ok(()),
        }
    }
}
