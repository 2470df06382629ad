//! `ledgerline group small-cities`

use std::path::Path;
use std::time::Duration;

use ledgerline_client::{Client, files};
use ledgerline_ledger::{Resolution, Resolved, SmallCityList};

use super::is_carried;
use crate::Failure;

/// The resolution that lists some cities. The first signer learns of a mistake, and not the last.
pub(super) async fn listing(
    client: &Client,
    names: &str,
    week: Duration,
    petition: &Path,
) -> Result<Resolution, Failure> {
    if !client.network().parameters().has_editions() {
        return Err(Failure::BadInput("this network has no editions, so every driver counts in every job".into()));
    }
    let unfit = || Failure::BadInput("--week must be from a second to a year".into());
    let week_ms = Some(week.as_millis()).filter(|it| (1000..=366 * 86_400_000).contains(it)).ok_or_else(unfit)? as u64;
    let (format, latest) = (client.format(None).await, client.ready().await.state.jobs().small_cities().serial);
    let places = names.split_terminator(',').map(|name| format.schema().city(name).map(|at| at as u32));
    let list = SmallCityList {
        serial: latest,
        cities: places.collect::<Result<_, _>>().map_err(Failure::bad_input)?,
        week_ms,
    };
    match files::read::<Resolved>(petition).map(|begun| begun.resolution) {
        Ok(begun) if is_carried(client, &begun, petition) => Ok(Resolution::SmallCities(list)),
        Ok(Resolution::SmallCities(begun)) if begun.serial <= latest => Err(Failure::Refused(
            "another list of small cities has been carried since this petition was begun; begin another".into(),
        )),
        _ => Ok(Resolution::SmallCities(SmallCityList { serial: latest + 1, ..list })),
    }
}
