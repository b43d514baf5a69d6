"""Line charts, one above the other, as SVG."""

import math

WIDTH, HEIGHT, LEFT, TOP, BOTTOM, RIGHT = 560, 180, 60, 40, 30, 170
COLOURS = ["#1b6ca8", "#c8452c", "#777777", "#3c9a5f"]


def text(x, y, words, more=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {more}>{words}</text>'


def chart(title, ticks, series, is_logarithmic):
    highest = max(max(values) for values in series.values())
    marks = [10**power for power in range(math.ceil(math.log10(highest)) + 1)] if is_logarithmic else [highest * part / 4 for part in range(5)]

    def at(index, value):
        height = math.log(max(value, 1), marks[-1]) if is_logarithmic else value / highest
        return LEFT + WIDTH * index / (len(ticks) - 1), TOP + HEIGHT * (1 - height)

    yield text(LEFT, TOP - 16, title)
    yield f'<path d="M{LEFT} {TOP}v{HEIGHT}h{WIDTH}" fill="none" stroke="black"/>'
    for index, tick in list(enumerate(ticks))[:: len(ticks) // 16 + 1]:
        yield text(*at(index, 0), tick, 'dy="18" text-anchor="middle"')
    for value in marks:
        yield text(*at(0, value), f"{value:.0f}" if highest >= 20 else f"{value:.2f}", 'dx="-8" dy="4" text-anchor="end"')
    for row, ((name, values), colour) in enumerate(zip(series.items(), COLOURS)):
        points = " ".join("{:.0f},{:.0f}".format(*at(*point)) for point in enumerate(values))
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        yield text(LEFT + WIDTH + 20, TOP + 12 + 18 * row, name, f'fill="{colour}"')


def plot(path, ticks, charts, logarithmic=None):
    """`charts` maps each title to its series, and those map each name to a value for every tick. One title may be `logarithmic`."""
    step = TOP + HEIGHT + BOTTOM
    size = f'width="{LEFT + WIDTH + RIGHT}" height="{step * len(charts)}"'
    lines = [f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">']
    lines.append('<rect width="100%" height="100%" fill="white"/>')
    for row, (title, series) in enumerate(charts.items()):
        lines += [f'<g transform="translate(0 {step * row})">', *chart(title, ticks, series, title == logarithmic), "</g>"]
    path.write_text("\n".join([*lines, "</svg>\n"]))
