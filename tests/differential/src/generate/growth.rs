//! Appends to thousands of vectors that grow, and now and then whatever else a loop may do to a vector.

use fastrand::Rng;

use super::pick;

/// What may happen to the list `l` after an append. `o` is another list, and `h` a random number.
const DETOURS: [&str; 9] = [
    "l->length--;",
    "l->items[mix(h) % l->length].key = h;",
    "sum = sum * 31 + l->items[mix(h) % l->length].row;",
    "free(l->items), l->items = 0, l->length = l->room = 0;",
    "l->items = (Item *)realloc(l->items, (l->room = l->length) * sizeof(Item));",
    "__builtin_memmove(l->items + 1, l->items, (l->length - 1) * sizeof(Item));",
    "if (o != l && o->length >= l->length) __builtin_memcpy(l->items, o->items, l->length * sizeof(Item)), o->items->key++;",
    "if (o != l && o->length > l->length) __builtin_memcpy(o->items + 1, l->items, l->length * sizeof(Item)), l->items->row = 7;",
    "{ List swapped = *l; *l = *o, *o = swapped; }",
];

/// Adds functions that fill lists to `lines`, and statements that print their results to `main`.
pub fn write(rng: &mut Rng, lines: &mut Vec<String>, main: &mut Vec<String>) {
    let (key, row) = (pick(rng, &["u8", "u32", "u64"]), pick(rng, &["u16", "u32", "u64"]));
    let packing = pick(rng, &["", "", "__attribute__((packed))"]);
    lines.push(format!("typedef struct {packing} {{ {key} key; {row} row; }} Item;"));
    lines.push("typedef struct { Item *items; u32 length, room; } List;".to_owned());
    for number in 0..3 {
        let (lists, skew) = (pick(rng, &[3, 200, 5000, 30_000]), rng.u8(1..12));
        let room = pick(rng, &["2 * l->room + !l->room", "2 * l->room + 4", "l->room + l->room / 8 + 1"]);
        let copy = pick(rng, &["__builtin_memcpy", "__builtin_memmove"]);
        let grow = match rng.bool() {
            true => "l->items = (Item *)realloc(l->items, l->room * sizeof(Item));".to_owned(),
            false => format!(
                "Item *moved = (Item *)malloc(l->room * sizeof(Item));
                if (l->length) {copy}(moved, l->items, l->length * sizeof(Item));
                free(l->items), l->items = moved;"
            ),
        };
        let mut detours = String::new();
        for _ in 0..rng.u8(..4) {
            let (odds, detour) = (pick(rng, &[301, 20_011]), pick(rng, &DETOURS));
            detours += &format!("if (h % {odds} == {} && l->length) {detour}\n", rng.u8(..));
        }
        let text = format!(
            "__attribute__((noinline)) u64 grows{number}(u64 by) {{
            u64 count = {lists} + by % 4, sum = 0;
            List *lists = (List *)calloc(count, sizeof(List));
            for (u64 round = 0; round < 2; round++) {{
            for (u64 row = 0; row < 150000 + by; row++) {{
            u64 h = mix(row + by + round);
            List *l = lists + mix(h) % (1 + (count - 1 >> h % {skew})), *o = lists + mix(h + 1) % count;
            if (l->length == l->room) {{
            l->room = {room};
            {grow}
            }}
            Item *item = l->items + l->length++;
            item->key = h, item->row = row;
            {detours}}}
            evict();
            }}
            for (List *l = lists; l < lists + count; free(l++->items))
            for (u32 at = 0; at < l->length; at++) sum = sum * 31 + l->items[at].key + l->items[at].row;
            free(lists);
            return sum;
            }}"
        );
        lines.extend(text.lines().map(|line| line.trim().to_owned()));
        main.push(format!(r#"__builtin_printf("grows: %lx\n", grows{number}(divisor));"#));
    }
}
