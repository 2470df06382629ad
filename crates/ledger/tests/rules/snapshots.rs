use ledgerline_ledger::*;

use crate::fixture::*;

fn tip(time_ms: u64) -> Tip {
    Tip { height: 9, moment: Moment { round: 9, time_ms } }
}

#[test]
fn a_snapshot_is_believed_only_with_an_honest_council_members_word() {
    let log = Log::founded(6, 0);
    let snapshot = Snapshot { tip: tip(1), state: log.state.clone() };
    let endorsed_by = |nodes: &[u32]| {
        let mut certified = snapshot.encode();
        let digest = certified.checkpoint().digest(&log.network);
        certified.endorsements =
            nodes.iter().map(|&i| (key("node", i).public(), key("node", i).sign(&digest))).collect();
        certified
    };
    assert_eq!(endorsed_by(&[0, 3]).verify(&log.network).as_ref(), Ok(&snapshot));
    let mut altered = endorsed_by(&[0, 3]);
    altered.bytes[0] ^= 1;
    for forged in [endorsed_by(&[0]), endorsed_by(&[0, 5]), altered] {
        assert_eq!(forged.verify(&log.network), Err(SnapshotError::NotEndorsed));
    }
}

#[test]
fn a_snapshot_is_due_soon_after_a_change_and_seldom_without_one() {
    let log = Log::founded(4, 0);
    let start = log.now.time_ms;
    let due = |second: &u64| {
        let now = start + second * 1000;
        Snapshot { tip: tip(now), state: log.state.clone() }.is_due(tip(now - 1000))
    };
    assert_eq!((1..100).filter(due).collect::<Vec<_>>(), [4, 20, 80]);
}
