// Measures the page as it is laid out, and replaces it by what it found: `Seen` in report.rs.
const all = (selector, within = document) => [...within.querySelectorAll(selector)];
const box = (element) => element.getBoundingClientRect();
const overlap = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
const inside = (a, b) => a.left >= b.left && a.right <= b.right && a.top >= b.top && a.bottom <= b.bottom;

// As WCAG defines them.
function luminance(colour) {
  const linear = (value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
  const [red, green, blue] = colour.match(/[\d.]+/g).map((value) => linear(value / 255));
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}
function contrast(ink, paper) {
  const [darker, lighter] = [luminance(ink), luminance(paper)].sort((a, b) => a - b);
  return (lighter + 0.05) / (darker + 0.05);
}

function area(polygon) {
  const points = [...polygon.points];
  const next = (index) => points[(index + 1) % points.length];
  return Math.abs(points.reduce((sum, point, index) => sum + point.x * next(index).y - next(index).x * point.y, 0)) / 2;
}

const flaws = [];
const page = document.documentElement;
if (page.scrollWidth > page.clientWidth) flaws.push("the page is wider than the window");
if (document.scripts.length > 1) flaws.push("it has a script of its own");
if (all("[src], [href]").length > 0 || /url\(|@import/.test(document.head.innerHTML)) flaws.push("it needs other files");

const chart = document.querySelector("svg");
const labels = all("text", chart);
labels.forEach((label, index) => {
  if (!inside(box(label), box(chart))) flaws.push(`"${label.textContent}" is cut off`);
  const other = labels.slice(index + 1).find((other) => overlap(box(label), box(other)));
  if (other) flaws.push(`"${label.textContent}" overlaps "${other.textContent}"`);
});

const paper = getComputedStyle(document.body).backgroundColor;
for (const element of all("h1, h2, dt, dd, th, td, p, li, svg text")) {
  const style = getComputedStyle(element);
  if (contrast(element.closest("svg") ? style.fill : style.color, paper) < 4.5) flaws.push(`"${element.textContent}" is faint`);
}

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const rows = all("tr:has(td)", all("table").at(-1));
const seen = {
  text: document.body.innerText,
  flaws,
  chart_share: sum(all("polygon", chart).map(area)) / (chart.viewBox.baseVal.width * chart.viewBox.baseVal.height),
  lenders: rows.map((row) => [row.cells[0].textContent, sum(all(".bar i", row).map((part) => box(part).width))]),
};
// Escaped, so that the browser has nothing to escape when it prints the document.
const json = JSON.stringify(seen).replace(/[<>&\u00a0]/g, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
page.textContent = `\n@@\n${json}\n@@\n`;
