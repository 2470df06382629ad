//! Lying in a job's home.

use ledgerline_ledger::{Answer, Attested, Entry, Outcome, Stage, Statement};
use ledgerline_messages::rounds::{Order, Vote};
use ledgerline_messages::wire::Message;
use ledgerline_node::Node;

/// What is sent in place of a vote or an order. Liars agree on the wrong outcome, so that t of them sign it.
pub fn falsify(node: &Node, message: &Message) -> Vec<Message> {
    match message {
        Message::Vote(vote) => Vec::from_iter(wrong_outcome(node, vote).into_iter().flatten()),
        Message::Order(order) => {
            let (mut altered, mut resigned) = (order.clone(), order.clone());
            altered.after.iter_mut().filter_map(|it| it.statement.progress.last_mut()).for_each(|byte| *byte ^= 1);
            resigned.after = altered.after.clone().map(|after| by_everybody(node, after.statement));
            [altered, resigned, Order { again: true, ..order.clone() }].map(Message::Order).into()
        }
        _ => Vec::new(),
    }
}

fn wrong_outcome(node: &Node, vote: &Vote) -> Option<[Message; 2]> {
    let current = node.replica().current();
    let Stage::Running { version, .. } = current.state.jobs().open().iter().find(|job| job.id == vote.job)?.stage
    else {
        return None;
    };
    let outcome = Outcome { job: vote.job, version: version.position, answer: Answer::Refused("forged".into()) };
    let outcome = by_everybody(node, outcome);
    Some([Message::Vote(Vote { signature: outcome.signatures[0].1, ..*vote }), Message::Post(Entry::Outcome(outcome))])
}

/// With the liar's signature in every seat.
fn by_everybody<T: Statement>(node: &Node, statement: T) -> Attested<T> {
    let signature = node.keys().signing.sign(&statement.digest(node.network()));
    let seats = 0..node.network().parameters().committee_size as u8;
    Attested { statement, signatures: seats.map(|seat| (seat, signature)).collect() }
}
