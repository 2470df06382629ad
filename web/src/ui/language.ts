// The page's language. The English text is the key, as with gettext, and a translation is a file in web/languages.

let translations: Record<string, string> = {};

export let locale = "en-US";

export function speak(tag: string, texts: Record<string, string>) {
  locale = tag;
  translations = texts;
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
