// Checking the quotes of a CSV file: crates/trips/src/quoting.rs.

/** The line of the first quoted cell that is never closed, goes on after its closing quote, or has swallowed a row. */
export function strayQuote(text: string, separator: string): number | undefined {
  let state: "beginning" | "bare" | "quoted" | "closing" | "closed" = "beginning";
  let line = 1;
  const header = { separators: 0, hasEnded: false };
  let quoted = { line: 0, separators: 0 };
  for (const char of text) {
    if (char === "\n") line++;
    if (state === "quoted" && char === '"') state = "closing";
    else if (state === "closing" && char === '"') state = "quoted";
    else if (state === "quoted") {
      if (char === separator) quoted.separators++;
      if (header.hasEnded && line > quoted.line && quoted.separators >= header.separators) return quoted.line;
    } else if (char === separator) {
      if (!header.hasEnded) header.separators++;
      state = "beginning";
    } else if (char === "\n") {
      header.hasEnded = header.separators > 0;
      state = "beginning";
    } else if (state === "beginning" && char === '"') {
      quoted = { line, separators: 0 };
      state = "quoted";
    } else if (state === "closing" || state === "closed") {
      if (char !== " ") return quoted.line;
      state = "closed";
    } else state = "bare";
  }
  return state === "quoted" ? quoted.line : undefined;
}
