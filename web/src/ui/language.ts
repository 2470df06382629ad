// The page's language. The English text is the key, as with gettext, and a translation is a file in web/languages.

let translations: Record<string, string> = {};
let templates: { fits: RegExp; endsInMessage: boolean; own: string }[] = [];

export let locale = "en-US";

/** `importer` has the templates of the importer's messages. */
export function speak(tag: string, texts: Record<string, string>, importer: Record<string, string> = {}) {
  locale = tag;
  translations = texts;
  const escaped = (text: string) => text.replace(/[.*+?^$()|[\]\\]/g, "\\$&");
  templates = [...Object.entries(importer), ["{0}: {1}", "{0}: {1}"]].map(([english, own]) => ({
    fits: RegExp(`^${escaped(english).replace(/\{\d\}/g, "(.*?)")}$`, "s"),
    endsInMessage: /: \{\d\}$/.test(english),
    own,
  }));
}

/** A message of the importer's, which comes in English with its values filled in. What follows a colon may be another. */
export function reworded(message: string): string {
  const template = templates.find(({ fits }) => fits.test(message));
  if (!template) return translated(message);
  const values = template.fits.exec(message)!.slice(1);
  if (template.endsInMessage) values.push(reworded(values.pop()!));
  return template.own.replace(/\{(\d)\}/g, (_, index: string) => values[Number(index)]);
}

/** For text that is not the page's own: a recipe's, or a server's. */
export const translated = (english: string) => (Object.hasOwn(translations, english) ? translations[english] : english);

const FORMS = ["zero", "one", "two", "few", "many", "other"] as const;

/** `{0}` is the first value. `{0|trip|trips}` is the form that goes with it, of those that the language has, in CLDR's order. */
export function t(english: string, ...values: (string | number)[]): string {
  return translated(english).replace(/\{(\d)(?:\|([^}]*))?\}/g, (_, index: string, forms?: string) => {
    const value = values[Number(index)];
    return forms === undefined ? value.toLocaleString(locale) : plural(Number(value), forms.split("|"));
  });
}

function plural(count: number, forms: string[]): string {
  const rules = new Intl.PluralRules(locale);
  const used = FORMS.filter((form) => rules.resolvedOptions().pluralCategories.includes(form));
  return forms[used.indexOf(rules.select(count))] ?? forms.at(-1)!;
}
