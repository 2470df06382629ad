//! Expressions, with their names resolved.

use sqlparser::ast::{self, BinaryOperator, CaseWhen, CastKind, DataType, InTarget, UnaryOperator};

use super::call::part;
use super::clauses::Item;
use super::{Call, bare, check_first_name, column_name, constant};
use crate::budget::spend;
use crate::tree::{A_NODE, Function, Literal, Period, Relation, Scalar, Sign};
use crate::{Refusal, Schema, nearest};

/// How deep expressions may nest. Every later pass recurses that far.
const MAX_DEPTH: usize = 48;

/// What the names in an expression mean.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub(super) schema: &'a Schema,
    pub(super) table: &'a str,
    pub(super) columns: &'a [String],
    /// After grouping, the selected columns, whose names may be used outside aggregates.
    pub(super) aliases: &'a [Item<'a>],
    /// In HAVING, a name that is both a column's and another thing's alias is ambiguous.
    pub(super) is_having: bool,
    /// Whether logarithms are allowed. They are rounded, and SQL's are not.
    pub(super) is_formula: bool,
    pub(super) depth: usize,
}

impl<'a> Scope<'a> {
    pub(super) fn new(schema: &'a Schema, columns: &'a [String]) -> Self {
        Self { schema, table: "trips", columns, aliases: &[], is_having: false, is_formula: false, depth: 0 }
    }

    /// That of a variable of a formula.
    pub fn of_formula(schema: &'a Schema, columns: &'a [String]) -> Self {
        Self { is_formula: true, ..Self::new(schema, columns) }
    }

    pub fn scalar(self, expr: &ast::Expr) -> Result<Scalar, Refusal> {
        spend(A_NODE);
        Refusal::at_most(MAX_DEPTH, self.depth + 1, "levels of nesting")?;
        let inner = Self { depth: self.depth + 1, ..self };
        if let Some((table, name)) = column_name(expr) {
            check_first_name(expr)?;
            inner.name(table, &name)
        } else if let Some(literal) = constant::literal(expr)? {
            Ok(Scalar::Constant(literal))
        } else if let Some(call) = Call::new(expr) {
            inner.call(&call, expr)
        } else {
            inner.operation(bare(expr))
        }
    }

    /// To DuckDB the table's own name is one too: the whole row.
    pub(super) fn is_column(self, expr: &ast::Expr) -> bool {
        column_name(expr).is_some_and(|(_, name)| self.position(&name).is_some() || name == self.table)
    }

    fn position(self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.eq_ignore_ascii_case(name))
    }

    fn name(self, table: Option<String>, name: &str) -> Result<Scalar, Refusal> {
        let is_other = |item: &Item| column_name(item.expr).is_none_or(|(_, own)| own != name);
        let alias =
            self.aliases.iter().rfind(|it| table.is_none() && it.name.eq_ignore_ascii_case(name) && is_other(it));
        match (self.position(name).filter(|_| table.is_none_or(|table| table == self.table)), alias) {
            (Some(_), Some(_)) if self.is_having => {
                Err(Refusal::Clause(format!("HAVING on {name}, which is both a column and an alias,")))
            }
            (Some(at), _) => Ok(Scalar::Column(at)),
            (None, Some(item)) if name != self.table => self.scalar(item.expr),
            (None, _) if name == super::saved_at::COLUMN => Err(Refusal::expression(
                name,
                "use it only in a WHERE on trips, in bounds such as saved_at >= '2027-03-01' that are joined by AND",
            )),
            (None, _) => Err(Refusal::UnknownColumn {
                name: name.to_owned(),
                instead: nearest::column(self.schema, name, self.columns),
            }),
        }
    }

    pub(super) fn applied<'e>(
        self,
        function: Function,
        arguments: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Scalar, Refusal> {
        Ok(Scalar::Call(function, arguments.into_iter().map(|it| self.scalar(it)).collect::<Result<_, _>>()?))
    }

    fn operation(self, expr: &ast::Expr) -> Result<Scalar, Refusal> {
        let unless = |negated: bool, test: Scalar| if negated { Scalar::Call(Function::Not, vec![test]) } else { test };
        let unsupported = || Refusal::expression(expr, nearest::expression(expr));
        match expr {
            ast::Expr::BinaryOp { left, op, right } => match function(op).ok_or_else(unsupported)? {
                joint @ (Function::And | Function::Or) => self.applied(joint, chain(expr, op)),
                Function::Compare(_) if is_condition(left) || is_condition(right) => Err(constant::expected(
                    expr,
                    "AND between comparisons, or brackets around a condition that is compared",
                )),
                function => self.applied(function, [&**left, right]),
            },
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.applied(Function::Not, [&**expr]),
            ast::Expr::UnaryOp { op: op @ (UnaryOperator::Plus | UnaryOperator::Minus), expr } => {
                let sign = if *op == UnaryOperator::Plus { Sign::Plus } else { Sign::Minus };
                Ok(Scalar::Call(
                    Function::Arithmetic(sign),
                    vec![Scalar::Constant(Literal::Integer(0)), self.scalar(expr)?],
                ))
            }
            // The parser reads `a = b IN (c)` from the left, and DuckDB does not.
            ast::Expr::Between { expr, .. } | ast::Expr::In { expr, .. } if is_condition(expr) => {
                Err(constant::expected(expr, "brackets around a condition before IN or BETWEEN"))
            }
            ast::Expr::Between { low, high, .. } if is_condition(low) || is_condition(high) => {
                Err(constant::expected(expr, "brackets around a condition after BETWEEN"))
            }
            ast::Expr::Between { expr, negated, low, high } => {
                Ok(unless(*negated, self.applied(Function::Between, [&**expr, low, high])?))
            }
            ast::Expr::In { expr, target: InTarget::List(list), negated, global: false } if !list.is_empty() => {
                Ok(unless(*negated, self.applied(Function::In, [&**expr].into_iter().chain(list))?))
            }
            ast::Expr::IsNull(of) => self.applied(Function::IsNull, [&**of]),
            ast::Expr::IsNotNull(of) => Ok(unless(true, self.applied(Function::IsNull, [&**of])?)),
            ast::Expr::Case { operand, conditions, else_result, .. } => {
                let arms = conditions.iter().flat_map(|CaseWhen { condition, result }| [condition, result]);
                let all = operand.as_deref().into_iter().chain(arms).chain(else_result.as_deref());
                let mut all = all.map(|it| self.scalar(it)).collect::<Result<Vec<_>, _>>()?;
                all.extend(else_result.is_none().then_some(Scalar::Constant(Literal::Null)));
                Ok(Scalar::Call(if operand.is_some() { Function::Switch } else { Function::Case }, all))
            }
            ast::Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                self.applied(cast(data_type).ok_or_else(unsupported)?, [&**expr])
            }
            ast::Expr::Extract { field, expr: of, .. } => {
                self.applied(part(&field.to_string().replace('\'', ""), expr)?, [&**of])
            }
            _ => Err(unsupported()),
        }
    }
}

fn function(op: &BinaryOperator) -> Option<Function> {
    Some(match op {
        BinaryOperator::Plus => Function::Arithmetic(Sign::Plus),
        BinaryOperator::Minus => Function::Arithmetic(Sign::Minus),
        BinaryOperator::Multiply => Function::Arithmetic(Sign::Times),
        BinaryOperator::Divide => Function::Arithmetic(Sign::Over),
        BinaryOperator::DuckIntegerDivide => Function::Arithmetic(Sign::Divide),
        BinaryOperator::Modulo => Function::Arithmetic(Sign::Remainder),
        BinaryOperator::Eq => Function::Compare(Relation::Equal),
        BinaryOperator::NotEq => Function::Compare(Relation::Unequal),
        BinaryOperator::Lt => Function::Compare(Relation::Less),
        BinaryOperator::LtEq => Function::Compare(Relation::AtMost),
        BinaryOperator::Gt => Function::Compare(Relation::Greater),
        BinaryOperator::GtEq => Function::Compare(Relation::AtLeast),
        BinaryOperator::And => Function::And,
        BinaryOperator::Or => Function::Or,
        _ => return None,
    })
}

fn cast(to: &DataType) -> Option<Function> {
    match to {
        DataType::Int(None) | DataType::Integer(None) | DataType::BigInt(None) | DataType::HugeInt => {
            Some(Function::ToInteger)
        }
        DataType::Double(_) | DataType::DoublePrecision => Some(Function::ToFraction),
        DataType::Date => Some(Function::Truncate(Period::Day)),
        _ => None,
    }
}

fn is_condition(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::BinaryOp { op, .. } => {
            matches!(function(op), Some(Function::And | Function::Or | Function::Compare(_)))
        }
        ast::Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        ast::Expr::Between { .. } | ast::Expr::In { .. } | ast::Expr::IsNull(_) | ast::Expr::IsNotNull(_) => true,
        _ => false,
    }
}

/// The operands of `a AND b AND c`.
fn chain<'a>(expr: &'a ast::Expr, joint: &BinaryOperator) -> Vec<&'a ast::Expr> {
    match expr {
        ast::Expr::BinaryOp { left, op, right } if op == joint => [chain(left, joint), chain(right, joint)].concat(),
        _ => vec![expr],
    }
}
