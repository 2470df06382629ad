//! The files that a driver gives, before anything is made of them. Every reading starts again from here, so that an answer
//! or a corrected cell is as good as a file that had it.

use serde::Serialize;

use super::marks::Marks;
use super::unpacking::Unpacked;
use super::{Export, ImportError, Recipe, Said, Table, marks, remarks, shaping, strays, uber};

/// A file's name, and what it holds.
pub type File = (String, Vec<u8>);

/// One table as it was written, or Uber's.
#[derive(Clone)]
pub struct Opened(Kind);

#[derive(Clone)]
enum Kind {
    Written(Box<(Table, Marks)>),
    /// Its cells are not the driver's, so none can be corrected.
    Joined(Box<Export>),
}

/// What a file says before anything is heard. By it the page knows a file that continues an earlier one.
#[derive(Serialize)]
pub struct Contents<'a> {
    /// The lines above the headings.
    titles: Vec<&'a str>,
    /// The number of each row, and its filled cells with their columns.
    rows: Vec<(usize, Vec<(usize, &'a str)>)>,
}

impl Opened {
    /// Takes one table, or Uber's zip, or the files from inside it. A workbook may have several sheets.
    pub fn new(given: Vec<File>, sheet: Option<&str>) -> Result<Self, ImportError> {
        let mut unpacked = Unpacked::default();
        given.into_iter().try_for_each(|file| unpacked.take(file, sheet))?;
        let mut tables =
            unpacked.texts.iter().map(|it| Table::parse(&it.name, &it.text)).collect::<Result<Vec<_>, _>>()?;
        // A driver may have added their pay to Uber's list of trips.
        let is_list = matches!(&tables[..], [only] if uber::is_list(only)) && !unpacked.texts[0].was_zipped;
        if !is_list && tables.iter().any(uber::is_ubers) {
            tables.iter_mut().try_for_each(Table::survey)?;
            let other = unpacked.texts.iter().zip(&tables).find(|(it, table)| !it.was_zipped && !uber::is_ubers(table));
            return match other {
                Some((it, _)) => Err(ImportError::NotUbers(it.name.clone())),
                None => Ok(Self(Kind::Joined(Box::new(uber::join(&tables)?)))),
            };
        }
        if tables.len() + unpacked.unread > 1 {
            return Err(ImportError::Several);
        }
        if unpacked.unread > 0 {
            return Err(ImportError::OtherZip);
        }
        let table = tables.pop().filter(|table| !table.rows.is_empty()).ok_or(ImportError::NoTable)?;
        Ok(Self(Kind::Written(Box::new((table, unpacked.marks)))))
    }

    fn table(&self) -> &Table {
        match &self.0 {
            Kind::Written(written) => &written.0,
            Kind::Joined(export) => &export.table,
        }
    }

    /// The names of the columns.
    pub fn header(&self) -> &[String] {
        self.table().header()
    }

    pub(super) fn contents(&self) -> Contents<'_> {
        let Table { remarks, rows, .. } = self.table();
        Contents {
            titles: remarks.iter().map(|(_, line)| line.as_str()).collect(),
            rows: rows.iter().map(|row| (row.place.row, row.cells.filled().collect())).collect(),
        }
    }

    /// Makes a table of trips of it, by all that the driver has said.
    pub fn hear(self, said: &Said) -> Result<Export, ImportError> {
        let consent = said.consent();
        let mut export = match self.0 {
            Kind::Joined(export) => match said.corrections.first() {
                Some((_, column, _)) => return Err(ImportError::MissingColumn(column.clone())),
                None => *export,
            },
            Kind::Written(written) => {
                let (mut table, marks) = *written;
                said.corrections.iter().try_for_each(|(row, column, text)| table.correct(*row, column, text))?;
                table.survey()?;
                let mut recipe = Recipe::of(&table);
                if recipe.guessed {
                    recipe = shaping::shape(&mut table, recipe, said, &consent);
                }
                if uber::is_list(&table) {
                    uber::fit_list(&table, &mut recipe);
                }
                remarks::heed(&mut table)?;
                marks::note(&mut table, &marks);
                Export::new(table, recipe)
            }
        };
        said.check(&export.table)?;
        export.recipe = said.over(&export.table, export.untold.clone());
        export.recipe.consent = consent;
        export.skipped.extend(strays::skipped(&export.table, &export.recipe));
        Ok(export)
    }
}
