// Numbers and times as people read them.

const whole = new Intl.NumberFormat("en");
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const figures = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3, maximumFractionDigits: 2, roundingPriority: "lessPrecision", signDisplay: "negative",
});
const timeOfDay = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dayAndTime = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });

export const count = (number) => whole.format(number);
export const short = (number) => brief.format(number);
export const several = (number, one, many = one + "s") => `${count(number)} ${number === 1 ? one : many}`;
export const clip = (text, most) => (text.length > most ? text.slice(0, most - 1) + "…" : text);

export function duration(ms) {
  if (ms === null) return "–";
  const units = [[3.6e6, "h"], [6e4, "min"], [1e3, "s"]];
  const [size, unit] = units.find(([least]) => Math.abs(ms) >= least) ?? [1, "ms"];
  return `${figures.format(ms / size)} ${unit}`;
}

/** Rounded down, so that a single miss never shows as 100%. */
export const share = (part, all) => `${Math.floor((1e5 * Math.min(part, all)) / all) / 1e3}%`;

export const tag = ({ time_ns, microstep }) =>
  `${(time_ns / 1e9).toFixed(6).replace(/000$/, "")} s${microstep ? ` + ${several(microstep, "microstep")}` : ""}`;

/** `seconds` counts from the federation's origin. The day is given unless it is today. */
export function wallTime(outline, seconds) {
  const date = new Date(1000 * (outline.origin_s + seconds));
  return (date.toDateString() === new Date().toDateString() ? timeOfDay : dayAndTime).format(date);
}
