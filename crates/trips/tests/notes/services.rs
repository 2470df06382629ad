use super::*;

fn of_apps(apps: &[&str], service: Value) -> Result<Vec<Service>, String> {
    let headings = if apps[0].contains(',') { "App,Service" } else { "App" };
    let rows = apps.iter().enumerate().map(|(at, app)| format!("2024-06-13,{}:05,20,4,{}.25,{app}", 13 + at, 8 + at));
    let text = Vec::from_iter([format!("{HEADINGS},{headings}")].into_iter().chain(rows)).join("\n");
    of_file(&text, service)
}

fn of_file(text: &str, service: Value) -> Result<Vec<Service>, String> {
    let imported = read(&[text], json!({"service": service})).map_err(|why| why.to_string())?;
    Ok(imported.trips.iter().map(|it| it.service).collect())
}

fn asked() -> Result<Vec<Service>, String> {
    Err("it does not give the service of each app".into())
}

#[test]
fn an_answer_that_is_true_of_one_app_does_not_fill_the_gaps_of_another() {
    let rows = ["Lyft,ride", "DoorDash,"];
    assert_eq!(of_apps(&rows, json!({"value": "ride"})), asked());
    assert_eq!(of_apps(&rows, json!({"value": "delivery"})), Ok(vec![Service::Ride, Service::Delivery]));
    let argyle = activities(json!([{}, {"employer": "doordash", "type": null}]));
    assert_eq!(of_file(&argyle, json!({"value": "ride"})), asked());
}

#[test]
fn apps_that_differ_only_in_a_symbol_or_a_capital_have_their_own_answers() {
    for [rides, meals] in [["Uber 🚗", "Uber 🍔"], ["Uber", "Uber*"], ["Uber", "UBER"]] {
        let said = json!({"by_app": {rides: "ride", meals: "delivery"}});
        assert_eq!(of_apps(&[rides, meals], said), Ok(vec![Service::Ride, Service::Delivery]));
    }
    assert_eq!(of_apps(&["Uber 🚗", "Uber 🍔"], json!({"value": "ride"})), asked());
    assert_eq!(of_apps(&["Uber 🚗", "Uber 🍔"], json!({"by_app": {"Uber 🚗": "ride"}})), asked());
}

#[test]
fn argyles_deliveries_are_groceries_or_parcels_where_the_driver_or_the_app_says_so() {
    let apps = ["instacart", "amazon_flex", "doordash"].map(|it| json!({"employer": it, "type": "delivery"}));
    let argyle = activities(json!(apps));
    assert_eq!(of_file(&argyle, json!({})), Ok(vec![Service::Grocery, Service::Parcel, Service::Delivery]));
    let said = json!({"by_app": {"instacart": "delivery", "amazon_flex": "grocery", "doordash": "grocery"}});
    assert_eq!(of_file(&argyle, said), Ok(vec![Service::Delivery, Service::Grocery, Service::Grocery]));
}

#[test]
fn shopping_and_packages_in_ubers_export_are_no_rides() {
    for (product, service) in
        [("Shop & Pay", Service::Grocery), ("Package", Service::Parcel), ("Comfort", Service::Ride)]
    {
        assert_eq!(ubers(&[product], &[FARE])[0].service, service);
    }
}

#[test]
fn a_drivers_own_word_for_a_delivery_gives_way_to_an_answer_that_has_no_gaps_to_fill() {
    let said = json!({"by_app": {"DoorDash": "grocery"}});
    assert_eq!(of_apps(&["DoorDash,delivery"], said.clone()), Ok(vec![Service::Grocery]));
    assert_eq!(of_apps(&["DoorDash,delivery", "DoorDash,"], said), Ok(vec![Service::Delivery, Service::Grocery]));
}

#[test]
fn an_app_that_is_written_only_where_a_day_begins_or_it_changes_is_carried_down() {
    // Where there is none, the driver has said that it is Uber.
    let platforms = |days: [[&str; 3]; 2]| {
        let rows = days.as_flattened().iter().enumerate().map(|(at, app)| {
            let date = if at % 3 == 0 { format!("2024-06-{}", 13 + at) } else { String::new() };
            format!("{date},{}:05,20,4,{}.25,{app}", 13 + at, 8 + at * at)
        });
        let text = Vec::from_iter([format!("{HEADINGS},App")].into_iter().chain(rows)).join("\n");
        let named = days.as_flattened().iter().map(|it| if it.is_empty() { "uber" } else { it });
        let said = json!({"service": {"by_app": Value::from_iter(named.map(|it| (it, "delivery")))}});
        Vec::from_iter(trips(&[&text], said).into_iter().map(|it| it.platform)).join(" ")
    };
    assert_eq!(platforms([["Lyft", "", ""], ["DoorDash", "", ""]]), "lyft lyft lyft doordash doordash doordash");
    assert_eq!(platforms([["Lyft", "DoorDash", ""], ["Lyft", "", ""]]), "lyft doordash doordash lyft lyft lyft");
    assert_eq!(platforms([["Lyft", "", ""], ["", "Lyft", ""]]), "lyft uber uber uber lyft uber");
    assert_eq!(platforms([["Lyft", "", "Lyft"], ["Lyft", "", ""]]), "lyft uber lyft lyft uber uber");
}
