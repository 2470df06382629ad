// Where a file differs from what is saved. Either may be wrong, so a withdrawal is advised only once the driver has upheld the file.

import type { ComponentChildren } from "preact";
import { type Trip, began, pay } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { money } from "../ui/words.ts";

const MOST_LISTED = 5;

export interface Upholding {
  /** Unless no answer could change the file's trips, or the driver has said that they are read rightly. */
  onUphold?(): void;
}

function Remedy({ onUphold, children }: Upholding & { children: ComponentChildren }) {
  if (!onUphold) return <p>{children}</p>;
  return (
    <>
      <p>
        {t(
          "The file may be read otherwise than when you sent it. Check the app, the city, the units and your other answers above.",
        )}
      </p>
      <p>
        <button onClick={onUphold}>{t("It is read rightly now")}</button>
      </p>
    </>
  );
}

const correction = () =>
  t(
    "The pool keeps what you sent first. To correct it, take your trips back under Receipts, and send this file again.",
  );

export function Changed({ trips, onUphold }: Upholding & { trips: Trip[] }) {
  return (
    <div class="notice warn">
      {t(
        "{0} {0|trip differs from the saved one|trips differ from the saved ones}, and will not be sent:",
        trips.length,
      )}
      <ul>
        {trips.slice(0, MOST_LISTED).map((trip) => (
          <li>{`${began(trip)}, ${money(pay(trip))}`}</li>
        ))}
        {trips.length > MOST_LISTED && <li>…</li>}
      </ul>
      <Remedy onUphold={onUphold}>{correction()}</Remedy>
    </div>
  );
}

export function Lacked({ starts, onUphold }: Upholding & { starts: string[] }) {
  return (
    <div class="notice warn">
      {t("These saved trips are not among this file's: {0}.", starts.join(", "))}
      <Remedy onUphold={onUphold}>
        {t("If they were no trips, take your trips back under Receipts, and send this file again.")}
      </Remedy>
    </div>
  );
}

export function Rivals({ trips, onDispute, onUphold }: Upholding & { trips: Trip[]; onDispute(): void }) {
  return (
    <section class="card">
      <h2>{t("{0} {0|trip|trips} left out", trips.length)}</h2>
      <div class="notice" role="alert">
        {t(
          "You have sent other trips at these times before. A late tip, or another kind of file, makes the same work look different, and it must not count twice.",
        )}
        <Remedy onUphold={onUphold}>{correction()}</Remedy>
      </div>
      <details>
        <summary>{t("When they began")}</summary>
        <ul class="faint">
          {trips.map((trip) => (
            <li>{began(trip)}</li>
          ))}
        </ul>
      </details>
      <button onClick={onDispute}>{t("Some of these are other trips")}</button>
    </section>
  );
}
