//! Stable sorts of an array that does not fit, between sweeps of the same array. As C, a program uses `qsort`.
//! Then its rows are sorted by what is no order, and through pointers in groups. At last short texts in its rows are sorted, copied and printed by the C library.

use fastrand::Rng;

use super::pick;

/// Adds a function that sorts to `lines`, and a statement that prints its result to `main`.
pub fn write(rng: &mut Rng, lines: &mut Vec<String>, main: &mut Vec<String>) {
    let (key, filler, alignment) =
        (pick(rng, &["u8", "u32", "u64", "double"]), rng.u32(30..300), pick(rng, &[8, 8, 64]));
    let (bytes, keys) = (rng.u64(7 << 20..14 << 20), pick(rng, &[2, 200, 100_000]));
    let drawn = pick(rng, &["mix(row + by)", "mix(row + by)", "row / 64 + mix(row) % 9", "~row / 16"]);
    let less = pick(
        rng,
        &[
            "[](const Sorted &a, const Sorted &b) { return a.key < b.key; }",
            "[&](const Sorted &a, const Sorted &b) { return (u64)a.key % by < (u64)b.key % by; }",
            "[=](Sorted a, Sorted b) { return (u64)a.key * by % count + round < (u64)b.key * by % count + round; }",
            "is_sorted_before",
        ],
    );
    let ranked = if filler % 3 == 0 { "*(Sorted *)b, *(Sorted *)a" } else { "ranked(b), ranked(a)" };
    let width = 1 + filler % 4;
    // Clang inlines other parts of a stable sort for the longer one.
    let no_order =
        ["mix(a.row) % 8 < mix(b.row) % 7", "a.key != b.key ? (u8)(a.row - b.row) < 99 : a.filler[0] < b.filler[0]"];
    let (no_order, group) = (no_order[filler as usize % 2], [9, 700, 30_000][filler as usize / 2 % 3]);
    let text = format!(
        "typedef struct __attribute__((aligned({alignment}))) {{ {key} key; u64 row; u8 filler[{filler}]; }} Sorted;
        static int is_sorted_before(Sorted a, Sorted b) {{ return a.key > b.key; }}
        static u64 *ranks;
        static Sorted ranked(const void *row) {{ Sorted copy = *(Sorted *)row; copy.key = ranks[copy.row] % {keys}; return copy; }}
        static int compare_sorted(const void *a, const void *b) {{ return is_sorted_before({ranked}); }}
        static int compare_pointed(const void *a, const void *b) {{ return (*(Sorted **)a)->row % 97 - (*(Sorted **)b)->row % 97; }}
        static int compare_letters(const void *a, const void *b) {{ return *(const char *)a / 4 - *(const char *)b / 4; }}
        __attribute__((noinline)) u64 sorts(u64 by) {{
        u64 count = {bytes} / sizeof(Sorted) - by % 4, sum = 0;
        Sorted *rows = (Sorted *)aligned_alloc({alignment}, count * sizeof(Sorted));
        ranks = (u64 *)malloc((count + 1) * sizeof(u64));
        for (u64 row = 0; row <= count; row++) ranks[row] = {drawn};
        for (u64 round = 0; round < 2; round++) {{
        for (u64 row = 0; row < count; row++) rows[row].key = ({drawn}) % {keys}, rows[row].row = row + round;
        #ifdef __cplusplus
        std::stable_sort(rows + round, rows + count, {less});
        #else
        qsort(rows + round, count - round, sizeof(Sorted), compare_sorted);
        #endif
        for (u64 row = 0; row < count; row++) sum = sum * 31 + rows[row].row + (u64)rows[row].key;
        }}
        #ifdef __cplusplus
        for (u64 row = 0; row < count; row++) rows[row].filler[0] = row;
        std::stable_sort(rows, rows + count, [](const Sorted &a, const Sorted &b) {{ return {no_order}; }});
        #endif
        Sorted **pointers = (Sorted **)malloc(count * sizeof(Sorted *));
        for (u64 row = 0; row < count; row++) pointers[row] = &rows[mix(row) % count];
        for (u64 row = 0; row + {group} <= count; row += {group}) qsort(pointers + row, {group}, sizeof *pointers, compare_pointed);
        for (u64 row = 0; row < count; row++) sum = sum * 31 + pointers[row]->row, pointers[row]->row += row % 2;
        free(pointers);
        for (u64 turn = 0; turn < count / 8; turn++) {{
        char *text = (char *)rows[turn * 8].filler, *other = (char *)rows[mix(turn) % (count / 8) * 8 + 1].filler, line[99];
        for (u64 at = 0; at < 30; at++) text[at] = at == turn % 30 ? 0 : 'a' + mix(turn + at) % 26;
        qsort(text, turn % 30 / {width}, {width}, compare_letters);
        __builtin_strcpy(other, text), __builtin_strncpy(other, text + turn % 30 / 2, mix(turn) % 30 * (turn % 30) / 30);
        int length = __builtin_snprintf(line, sizeof line, \"%s %*d%% %.9s %s\", other, 3, (int)turn % 7, text, text + turn % 30 / 3);
        for (int at = 0; at < length; at++) sum = sum * 3 + line[at];
        }}
        free(rows), free(ranks);
        return sum;
        }}"
    );
    lines.extend(text.lines().map(|line| line.trim().to_owned()));
    main.push(format!("volatile u64 divisor = {};", rng.u32(7..100)));
    main.push(r#"__builtin_printf("sorts: %lx\n", sorts(divisor));"#.to_owned());
}
