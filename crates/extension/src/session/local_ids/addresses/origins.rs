//! Finds the tables whose `ctid` a value is made from, through subqueries, joins and `WITH`.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, NodeTag, Oid, Query, RTEKind, RangeTblEntry, TargetEntry};

use crate::pg::compat::children;
use crate::pg::tree::{Tree, all, each, word};
use crate::session::local_ids::system_columns::CTID;

/// Where in a statement a node is.
#[derive(Clone, Default)]
pub struct Scope<'a> {
    /// The queries around it, the innermost last.
    pub queries: Vec<&'a Query>,
    /// The subquery of the innermost `IN` or the like, whose columns its test has as parameters.
    pub tested: Option<&'a Query>,
}

impl<'a> Scope<'a> {
    pub fn within(&self, query: &'a Query) -> Self {
        Self { queries: [&self.queries[..], &[query]].concat(), tested: None }
    }

    fn up(&self, levels: u32) -> Self {
        let depth = self.queries.len().saturating_sub(levels as usize);
        Self { queries: self.queries[..depth].to_vec(), tested: None }
    }

    /// The tables whose `ctid` goes into this expression.
    pub fn origins(&self, node: Tree) -> Vec<Oid> {
        let mut search = Search::default();
        search.expression(self, node);
        search.tables.into_iter().map(Oid::from).collect()
    }
}

/// The columns of a query's result.
pub fn result_of<'a>(query: &Query) -> impl Iterator<Item = &'a TargetEntry> + use<'a> {
    let is_select = query.commandType == pg_sys::CmdType::CMD_SELECT;
    all::<TargetEntry>(if is_select { query.targetList } else { query.returningList })
        .filter(|it| !it.resjunk)
}

#[derive(Default)]
struct Search {
    tables: BTreeSet<u32>,
    /// The columns of subqueries that have been followed. A recursive one leads back to itself.
    followed: BTreeSet<(*const Query, i16)>,
}

impl Search {
    fn expression(&mut self, scope: &Scope, node: Tree) {
        if let Some(column) = node.get::<pg_sys::Var>() {
            self.column(&scope.up(column.varlevelsup), column);
        } else if let Some(parameter) = node.get::<pg_sys::Param>() {
            let is_column = parameter.paramkind == pg_sys::ParamKind::PARAM_SUBLINK;
            if let Some(tested) = scope.tested.filter(|_| is_column) {
                self.result(scope, tested, parameter.paramid as i16);
            }
        } else if let Some(link) = node.get::<pg_sys::SubLink>() {
            let tested = Tree(link.subselect).get();
            self.expression(&Scope { tested, ..scope.clone() }, Tree(link.testexpr));
            tested.inspect(|it| self.result(scope, it, 0));
        } else if node.tag() != NodeTag::T_Invalid {
            children(node).into_iter().for_each(|it| self.expression(scope, it));
        }
    }

    /// Follows a column of the innermost query. Number 0 is the whole row.
    fn column(&mut self, scope: &Scope, column: &pg_sys::Var) -> Option<()> {
        let (query, number) = (scope.queries.last()?, column.varattno);
        let mut entries = all::<RangeTblEntry>(query.rtable);
        if !query.setOperations.is_null() {
            let branches = entries.filter_map(|it| Tree::of(it.subquery).get());
            branches.for_each(|it| self.result(scope, it, number));
            return None;
        }
        let entry = entries.nth(usize::try_from(column.varno - 1).ok()?)?;
        match entry.rtekind {
            RTEKind::RTE_RELATION if number == CTID => _ = self.tables.insert(entry.relid.to_u32()),
            RTEKind::RTE_SUBQUERY => self.result(scope, Tree::of(entry.subquery).get()?, number),
            RTEKind::RTE_CTE => {
                let scope = scope.up(entry.ctelevelsup);
                let named = all::<pg_sys::CommonTableExpr>(scope.queries.last()?.cteList)
                    .find(|it| word(it.ctename) == word(entry.ctename))?;
                self.result(&scope, Tree(named.ctequery).get()?, number);
            }
            RTEKind::RTE_JOIN => self.listed(scope, entry.joinaliasvars, number),
            RTEKind::RTE_FUNCTION => self.expression(scope, Tree::of(entry.functions)),
            RTEKind::RTE_VALUES => self.expression(scope, Tree::of(entry.values_lists)),
            _ => self.listed(scope, crate::pg::compat::grouped_expressions(entry), number),
        }
        None
    }

    /// Follows one of a list of expressions, or all of them for number 0.
    fn listed(&mut self, scope: &Scope, expressions: *mut pg_sys::List, number: i16) {
        let chosen = (1..).zip(each(expressions)).filter(|(at, _)| [0, *at].contains(&number));
        chosen.for_each(|(_, it)| self.expression(scope, it));
    }

    /// Follows a column of a subquery's result, or all of them for number 0.
    fn result<'a>(&mut self, scope: &Scope<'a>, query: &'a Query, number: i16) {
        if self.followed.insert((query, number)) {
            let scope = scope.within(query);
            for column in result_of(query).filter(|it| [0, it.resno].contains(&number)) {
                self.expression(&scope, Tree::of(column.expr));
            }
        }
    }
}
