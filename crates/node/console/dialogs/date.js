/** @file The dialog in which a supervisor states today's date for this depot. */

import { createElement, createField, createHint } from "../dom.js";
import { formatDate } from "../format.js";
import { openDialog } from "../forms.js";

/** @import { Services } from "../types.js" */

/** @param {Services} services */
export function openDateDialog({ api, statusFeed }) {
  // The fields start empty, because the clocks that could fill them are the ones in doubt.
  const date = createElement("input", { type: "date", required: true });
  const time = createElement("input", { type: "time", required: true });
  const hint = createHint(
    `The ledger's date is ${formatDate(statusFeed.lastStatus.date)}. What you enter overrides this depot's clocks. ` +
      "The ledger follows when half of the depots agree.",
  );
  openDialog({
    title: "Set today's date",
    children: [hint, createField("Today's date", date), createField("Local time", time)],
    submitLabel: "Save",
    submit: () => api.stateDate(date.value, time.value),
    handleSuccess: statusFeed.refresh,
  });
}
