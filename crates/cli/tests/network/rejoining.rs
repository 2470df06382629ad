//! A job whose name was printed can be found.

use crate::harness::eventually;
use crate::jobs::loaded;

#[test]
fn a_question_that_a_stopped_council_never_took_is_answered_under_its_name() {
    let ((network, rows), mut job) = (loaded("--nodes 4 --grace 10m", 200), None);
    // It is sent only while the last block is fresh.
    eventually("a question has been sent", || {
        network.restart();
        network.status();
        network.kill(&[1, 2, 3]);
        let asked = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "5s"]);
        network.kill(&[0]);
        job = asked.lines.last().and_then(|line| line["job"].as_str().map(String::from));
        job.is_some()
    });
    network.restart();
    let rejoined = network.run(&["result", &job.unwrap(), "--timeout", "180s"]).ok();
    assert_eq!(rejoined.last().unwrap()["rows"][0][0], rows.len());
}
