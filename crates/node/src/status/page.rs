//! The status as a page. It runs no script, and shows only numbers and this program's own words.

use super::{Condition, Figure, Post, Shares, Status};

const STYLE: &str = include_str!("page.css");

impl Status {
    pub(super) fn page(&self) -> String {
        let Self { id, network, condition: Condition { words: condition, is_good }, figures, seats } = self;
        let figures: String = figures.iter().map(Figure::tile).collect();
        let seats = match seats.as_ref().map(|seats| String::from_iter(seats.iter().map(Post::row))) {
            None => "<p>Unknown.</p>".into(),
            Some(rows) if rows.is_empty() => "<p>None at present.</p>".into(),
            Some(rows) => format!("<table><tr><th>Partition<th>Committee<th>Padded rows<th>Shares</tr>{rows}</table>"),
        };
        let (mood, mark) = if *is_good { ("good", "All is well.") } else { ("bad", "Needs a look.") };
        format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>Ledgerline node</title>\
             <meta http-equiv=refresh content=30>\
             <meta name=viewport content='width=device-width,initial-scale=1'><style>{STYLE}</style>\
             <main><h1>Your Ledgerline node</h1><p class={mood}><b>{mark}</b> {condition}</p>\
             <h2>Seats</h2>{seats}<h2>Figures</h2><dl>{figures}</dl>\
             <h2>To leave</h2><p>Run <code>ledgerline node leave</code> with this node's folder, and keep the node running \
             until this page says that it can be switched off.</main>\
             <footer><p><a href=''>Refresh</a> · <a href=metrics>Metrics for Prometheus</a>\
             <p>Node <code>{id}</code><br>Network <code>{network}</code></footer></html>"
        )
    }
}

impl Figure {
    fn tile(&self) -> String {
        let value = match self.value {
            None => "unknown".into(),
            Some(bytes) if self.name.contains("_bytes") && bytes >= 1e9 => format!("{:.1} GB", bytes / 1e9),
            Some(bytes) if self.name.contains("_bytes") => format!("{:.1} MB", bytes / 1e6),
            Some(seconds) if self.name.ends_with("_seconds") => format!("{seconds} s"),
            Some(count) => count.to_string(),
        };
        format!("<div><dt>{}<dd>{value}</div>", self.meaning)
    }
}

impl Post {
    fn row(&self) -> String {
        let shares = match self.shares {
            _ if self.stage == "outgoing" => "handing over",
            Shares::All => "has them all",
            Shares::Some => "catching up",
            Shares::Unknown => "unknown",
            Shares::Lost => "has lost them",
        };
        format!("<tr><td>{}<td>{}<td>{}<td>{shares}</tr>", self.partition, self.stage, self.rows)
    }
}
