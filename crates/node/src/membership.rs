//! A node's place on the roster: joining, answering each registration, and leaving.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::reach::Reachability;
use ledgerline_ledger::{Contact, Entry, Reached, Rejection, Signed, Snapshot, Vouch};
use tokio::time::{sleep, timeout};

use crate::blocking;
use ledgerline_node_core::ailments::Duty;
use ledgerline_node_core::{Node, NodeError};

/// How often the folder is looked at for a wish to leave, and how soon a failure is tried again.
const PAUSE: Duration = Duration::from_secs(1);

/// With less room a node refuses uploads, to spare the log, and so no write fails that would show its disk to be full.
const LEAST_ROOM: u64 = 16 << 20;

/// Sees to it that the roster has this node: at its present address, and with a key for the latest registration. A
/// node that others cannot reach says nothing, and so is absent from the next registration on.
pub(crate) async fn attend(node: Arc<Node>, vouch: Signed<Vouch>) -> Result<(), NodeError> {
    let (mut farewell, mut wants_to_go, mut serial) = (false, false, 0);
    loop {
        let current = node.caught_up().await;
        if let Ok(free) = node.free_bytes() {
            node.ailments.note(Duty::Room, free >= LEAST_ROOM);
        }
        let is_unfit = node.pressing_limit().is_some() || node.ailments.disk_fails();
        let must_go = is_unfit || current.state.roster().is_revoked(&node.id());
        wants_to_go = node.folder().is_leaving().unwrap_or(wants_to_go);
        let (registration, leaving) = (current.state.registration(), must_go || wants_to_go);
        let registered = |current: &Arc<Snapshot>| (current.state.registration() > registration).then_some(());
        serial = serial.max(current.state.roster().node(&node.id()).map_or(0, |it| it.contact.serial));
        let announced = tokio::select! {
            biased;
            announced = announce(&node, &current, &vouch, (leaving, serial + 1)) => announced,
            // The answer must not wait for a contact that is on its way, and must count though that comes first.
            () = node.replica().until(registered) => {
                serial += 1;
                continue;
            }
        };
        match announced {
            Ok(()) | Err(Rejection::Repeated | Rejection::Premature | Rejection::Unreached) => {}
            // It has let go, and may still have shares to erase.
            Err(Rejection::Revoked) if node.replica().current().state.roster().is_revoked(&node.id()) => {}
            Err(rejection) => return Err(NodeError::NotAdmitted(rejection)),
        }
        let free = leaving && (farewell || node.is_relieved(&current.state));
        if free && !farewell {
            tracing::info!("this node has handed over all its shares");
        }
        farewell = free;
        _ = timeout(PAUSE, node.replica().until(registered)).await;
    }
}

async fn announce(
    node: &Arc<Node>,
    current: &Snapshot,
    vouch: &Signed<Vouch>,
    (leaving, serial): (bool, u64),
) -> Result<(), Rejection> {
    let (registration, mut reachability) = (current.state.registration(), node.reachability.subscribe());
    let listed = current.state.roster().node(&node.id()).map(|node| node.contact);
    _ = timeout(PAUSE, reachability.wait_for(|it| *it != Reachability::Unknown)).await;
    let (address, reached) = match (reachability.borrow().clone(), listed) {
        (Reachability::Reached(address, reached), _) => (address, reached),
        // Without others' word, it can still ask to leave.
        (_, Some(listed)) => (listed.address, Reached::default()),
        // The log will refuse this, but may have another reason, which the volunteer should hear.
        (_, None) => (node.config.listens_on(), Reached::default()),
    };
    let is_true = |it: Contact| {
        (it.registration, it.address, it.leaving) == (registration, address, leaving)
            && node.keys().behind(&it.epoch_key).is_some()
    };
    if listed.is_some_and(is_true) {
        return Ok(());
    }
    let owner = node.clone();
    let epoch_key = match blocking(move || owner.keys().for_registration(registration)).await {
        Ok(keys) => keys.epoch.public(),
        Err(error) => {
            tracing::error!(?error, "cannot make an epoch key, and so cannot answer the registration");
            sleep(PAUSE).await;
            return Ok(());
        }
    };
    let contact = Contact { address, epoch_key, registration, leaving, serial, voucher: vouch.signer };
    let contact = Signed::new(node.network(), &node.keys().signing, contact);
    node.submit(&Entry::Node { vouch: vouch.clone(), contact, reached }).await.map(drop)
}
