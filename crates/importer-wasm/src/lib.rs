//! The importer, as `web/src/trips/importer.ts` calls it. An instance holds one export. It also reads a study's file
//! for the researcher's page.
//!
//! The page asks for [`room`], writes a request in JSON there, followed by any files, and calls [`respond`]. It finds the
//! response, in JSON, at [`response`].

#![expect(unsafe_code, reason = "an export needs an unmangled name")]

use std::cell::RefCell;

use ledgerline_query::{Schema, StudyFile};
use ledgerline_trips::import::{Contents, Form, ImportError, Opened, Said, Sitting};
use serde::{Deserialize, Serialize};

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static EXPORT: RefCell<Option<Sitting>> = const { RefCell::new(None) };
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    /// Each file is a name and a length.
    Open {
        files: Vec<(String, usize)>,
        sheet: Option<String>,
    },
    Contents {},
    /// `today` counts the days since 1970.
    Study {
        text: String,
        today: u32,
    },
    Read {
        said: Said,
        cities: Vec<String>,
        platforms: Vec<String>,
        now_s: i64,
    },
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Response<'a> {
    Headings(&'a [String]),
    Contents(Contents<'a>),
    Form(Box<Form<'a>>),
    Study(StudyFile),
    /// One of these must be chosen.
    Sheets(Vec<String>),
    Refused(String),
}

/// Where a request of so many bytes is to be written.
#[unsafe(no_mangle)]
pub extern "C" fn room(bytes: usize) -> *mut u8 {
    BUFFER.set(vec![0; bytes]);
    BUFFER.with_borrow_mut(|it| it.as_mut_ptr())
}

/// Takes the length of the request's JSON, and returns that of the response.
#[unsafe(no_mangle)]
pub extern "C" fn respond(json_bytes: usize) -> usize {
    let buffer = BUFFER.take();
    let (json, files) = buffer.split_at(json_bytes);
    let request = serde_json::from_slice(json).expect("the page makes requests");
    EXPORT.with_borrow_mut(|export| {
        let response = serve(export, request, files).unwrap_or_else(|why| match why {
            ImportError::Sheets(names) => Response::Sheets(names),
            why => Response::Refused(why.to_string()),
        });
        BUFFER.set(serde_json::to_vec(&response).expect("its keys are text"));
    });
    BUFFER.with_borrow(Vec::len)
}

/// Where the last response is.
#[unsafe(no_mangle)]
pub extern "C" fn response() -> *const u8 {
    BUFFER.with_borrow(|it| it.as_ptr())
}

fn serve<'a>(export: &'a mut Option<Sitting>, request: Request, mut bytes: &[u8]) -> Result<Response<'a>, ImportError> {
    match request {
        Request::Open { files, sheet } => {
            let file = |(name, length)| (name, bytes.split_off(..length).expect("the files follow").to_vec());
            let opened = Opened::new(files.into_iter().map(file).collect(), sheet.as_deref())?;
            Ok(Response::Headings(export.insert(Sitting::new(opened)?).header()))
        }
        Request::Contents {} => Ok(Response::Contents(export.as_ref().expect("it has been opened").contents())),
        Request::Study { text, today } => {
            let file = StudyFile::from_toml(&text).and_then(|it| it.heading.frame(today).map(|_| it));
            Ok(file.map_or_else(|why| Response::Refused(why.to_string()), Response::Study))
        }
        Request::Read { said, cities, platforms, now_s } => {
            let export = export.as_mut().expect("it has been opened");
            let schema = Schema::new(cities, platforms).expect("the lists are a charter's");
            Ok(Response::Form(Box::new(export.form(&said, &schema, now_s))))
        }
    }
}
