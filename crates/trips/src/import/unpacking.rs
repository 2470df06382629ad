//! From the files that a driver gives to the text of each table in them.

use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipResult;

use super::marks::Marks;
use super::workbook::{is_workbook, sheet_as_csv};
use super::{File, ImportError, uber};
use crate::text::GZIP;

pub const MOST_MEGABYTES: u64 = 100;

#[derive(Default)]
pub struct Unpacked {
    pub texts: Vec<Text>,
    /// How many files of zips are not among them.
    pub unread: usize,
    /// Those of a workbook's sheet.
    pub marks: Marks,
}

pub struct Text {
    /// Without its folder.
    pub name: String,
    pub text: String,
    pub was_zipped: bool,
}

impl Unpacked {
    pub fn take(&mut self, (name, bytes): File, sheet: Option<&str>) -> Result<(), ImportError> {
        let (files, was_zipped) = if bytes.starts_with(b"\xd0\xcf\x11\xe0") {
            return Err(ImportError::OldWorkbook);
        } else if is_workbook(&name, &bytes) {
            let text;
            (text, self.marks) = sheet_as_csv(&bytes, sheet)?;
            (vec![(name, text.into())], false)
        } else if bytes.starts_with(b"PK\x03\x04") {
            (self.entries(&bytes).map_err(|_| ImportError::Zip)?, true)
        } else {
            (vec![(name, bytes)], false)
        };
        if files.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>() > MOST_MEGABYTES << 20 {
            return Err(ImportError::TooLarge);
        }
        for (path, bytes) in files {
            let name = path.rsplit('/').next().unwrap_or(&path);
            let text = decoded(name, &bytes)?;
            // A file that is given twice must not pay twice.
            if self.texts.iter().all(|earlier| earlier.text != text) {
                self.texts.push(Text { name: name.into(), text: text.into(), was_zipped });
            }
        }
        Ok(())
    }

    /// Most of Uber's zip is places and devices, which are never unpacked. It stops a byte past the limit.
    fn entries(&mut self, zip: &[u8]) -> ZipResult<Vec<File>> {
        let mut archive = ZipArchive::new(Cursor::new(zip))?;
        let (names, others): (Vec<_>, Vec<_>) =
            archive.file_names().flatten().map(String::from).partition(|name| uber::is_wanted(name));
        let is_shown = |name: &&str| !name.is_empty() && !name.starts_with('.');
        self.unread += others.iter().filter_map(|path| path.rsplit('/').next()).filter(is_shown).count();
        let mut left = (MOST_MEGABYTES << 20) + 1;
        let read = |name: String| {
            let mut bytes = Vec::new();
            left -= archive.by_name(&name)?.take(left).read_to_end(&mut bytes)? as u64;
            Ok((name, bytes))
        };
        names.into_iter().map(read).collect()
    }
}

fn decoded<'a>(file: &str, bytes: &'a [u8]) -> Result<&'a str, ImportError> {
    // UTF-16 can pass for UTF-8 with zeros in it.
    let strictly = |bytes| str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    match strictly(bytes) {
        Some(text) => Ok(text.strip_prefix('\u{feff}').unwrap_or(text)),
        None if bytes.starts_with(GZIP) => Err(ImportError::Gzip(file.into())),
        None => {
            let line = 1 + bytes.split(|&byte| byte == b'\n').map_while(strictly).count();
            Err(ImportError::NotText { file: file.into(), line })
        }
    }
}
