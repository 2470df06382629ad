//! The core's benchmark, for people.

use std::fmt;

use super::core::{Figures, Line, Report, Work};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "A committee of {}. CPU is in ns a unit: the median run (best to worst).\n", self.committee)?;
        writeln!(f, "{:36}{:>11}{:>10}{:>26}{:>10}", "", "an attempt", "bytes", "CPU", "plain")?;
        for Line { description, units, ledgerline, plain, .. } in &self.lines {
            let plain = plain.as_ref().map_or("-".into(), |plain| format!("{:.1}", plain.median_ns));
            writeln!(f, "{description:36}{units:>11}{:>10.2}{:>26}{plain:>10}", ledgerline.bytes, cpu(ledgerline))?;
        }
        self.lines.iter().try_for_each(|line| against_target(line, f))?;
        self.notes.iter().try_for_each(|note| paragraph(note, f))
    }
}

fn against_target(line: &Line, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let Line { description, ledgerline: ours, mpyc, target: Some(target), .. } = line else { return Ok(()) };
    let verdict = |met| if met == Some(true) { "met" } else { "MISSED" };
    writeln!(f, "\n{description}")?;
    writeln!(f, "  bytes  {:.2}; the target is {}: {}", ours.bytes, target.bytes, verdict(line.meets_bytes))?;
    let Some(mpyc) = mpyc else { return writeln!(f, "  CPU    not judged without MPyC") };
    let unit = if target.mpyc_work == Work::Product { "product" } else { "row" };
    let (median, worst) = (mpyc.median_ns / ours.median_ns, mpyc.best_ns / ours.worst_ns);
    writeln!(f, "  MPyC   {} ns and {:.2} bytes a {unit}", cpu(mpyc), mpyc.bytes)?;
    let (times, verdict) = (target.times_less_cpu, verdict(line.meets_cpu));
    writeln!(f, "  CPU    1/{median:.1} of that, 1/{worst:.1} at worst; the target is 1/{times}: {verdict}")
}

fn cpu(figures: &Figures) -> String {
    format!("{:.0} ({:.0} to {:.0})", figures.median_ns, figures.best_ns, figures.worst_ns)
}

fn paragraph(text: &str, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    const WIDTH: usize = 100;
    let mut column = WIDTH;
    for word in text.split(' ') {
        let fits = column + 1 + word.len() <= WIDTH;
        column = if fits { column + 1 + word.len() } else { word.len() };
        write!(f, "{}{word}", if fits { ' ' } else { '\n' })?;
    }
    writeln!(f)
}
