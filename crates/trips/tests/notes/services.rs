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
    assert_eq!(proposed(read(&[&argyle], json!({"service": {}}))), [("parcels", vec![2])]);
    for (answer, service) in [("yes", Service::Parcel), ("no", Service::Grocery)] {
        let read = trips(&[&argyle], json!({"service": {}, "parcels": {"value": answer}}));
        assert_eq!(Vec::from_iter(read.iter().map(|it| it.service)), [Service::Grocery, service, Service::Delivery]);
    }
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
fn an_app_that_is_written_only_where_a_day_begins_or_it_changes_is_carried_down_on_the_drivers_word() {
    let read = |days: [[&str; 3]; 2], mut said: Value| {
        let rows = days.as_flattened().iter().enumerate().map(|(at, app)| {
            let date = if at % 3 == 0 { format!("2024-06-{}", 13 + at) } else { String::new() };
            format!("{date},{}:05,20,4,{}.25,{app}", 13 + at, 8 + at * at)
        });
        let text = Vec::from_iter([format!("{HEADINGS},App")].into_iter().chain(rows)).join("\n");
        let apps = days.as_flattened().iter().copied().chain(said["platform"]["value"].as_str());
        said["service"] =
            json!({"by_app": Value::from_iter(apps.filter(|it| !it.is_empty()).map(|it| (it, "delivery")))});
        read(&[&text], said)
    };
    let platforms =
        |days, said| Vec::from_iter(read(days, said).unwrap().trips.into_iter().map(|it| it.platform)).join(" ");
    let above = |answer| json!({"platform": {}, "app_above": {"value": answer}});
    let days = [["Lyft", "", ""], ["DoorDash", "", ""]];
    assert_eq!(proposed(read(days, json!({"platform": {}}))), [("app_above", vec![3, 4, 6, 7])]);
    assert_eq!(platforms(days, above("yes")), "lyft lyft lyft doordash doordash doordash");
    assert_eq!(odd_cells(read(days, above("3-6"))), [(7, "App".into())]);
    let changing = [["Lyft", "DoorDash", ""], ["Lyft", "", ""]];
    assert_eq!(platforms(changing, above("yes")), "lyft doordash doordash lyft lyft lyft");

    let uber = || json!({"platform": {"value": "uber"}});
    assert_eq!(platforms(days, uber()), "lyft uber uber doordash uber uber");
    assert_eq!(platforms([["Lyft", "", ""], ["", "Lyft", ""]], uber()), "lyft uber uber uber lyft uber");
    assert_eq!(platforms([["Lyft", "", "Lyft"], ["Lyft", "", ""]], uber()), "lyft uber lyft lyft uber uber");
}
