//! The few places where the generated C and the generated Rust differ.
//!
//! Every variable is an unsigned 64-bit integer, whose arithmetic wraps in both, so expressions are spelled alike.

use super::layout::Array;

/// A language to generate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    /// C11, with GNU's atomics.
    C,
    /// Rust, with raw pointers where views may alias.
    Rust,
}

/// How strongly an atomic access is ordered.
#[derive(Clone, Copy)]
pub enum Order {
    Relaxed,
    Acquire,
    Release,
    Sequential,
}

impl Dialect {
    fn pick<T>(self, c: T, rust: T) -> T {
        if self == Self::C { c } else { rust }
    }

    /// The name of a program's source file.
    pub fn file_name(self) -> &'static str {
        self.pick("program.c", "program.rs")
    }

    pub(super) fn prelude(self) -> &'static str {
        self.pick(include_str!("prelude.c"), include_str!("prelude.rs"))
    }

    pub(super) fn number(self, value: u64) -> String {
        format!("{value}{}", self.pick("ul", "u64"))
    }

    pub(super) fn record(self, number: usize, array: &Array) -> String {
        let field = |(at, bits)| self.pick(format!("u{bits} f{at}; "), format!("f{at}: u{bits}, "));
        let fields: String = array.field_bits.iter().enumerate().map(field).collect();
        let packing = if array.is_packed { self.pick("__attribute__((packed)) ", ", packed") } else { "" };
        self.pick(
            format!("typedef struct {packing}{{ {fields}}} R{number};"),
            format!("#[repr(C{packing})] struct R{number} {{ {fields}}}"),
        )
    }

    /// Opens the function `phaseN(thread, views, salt)`.
    pub(super) fn phase(self, number: u64) -> String {
        let signature = "(thread: u64, views: *mut *mut u8, salt: u64) -> u64";
        self.pick(
            format!("static u64 phase{number}(u64 thread, void **views, u64 salt) {{"),
            format!(
                "unsafe extern \"C\" fn phase{number}{signature} {{\n    \
                 std::panic::catch_unwind(|| body{number}(thread, views, salt)).unwrap_or(0)\n}}\n\
                 unsafe fn body{number}{signature} {{"
            ),
        )
    }

    /// What opens the main function, and what closes it.
    pub(super) fn main(self) -> [&'static str; 2] {
        self.pick(["int main(void) {", "}"], ["fn main() { unsafe {", "} }"])
    }

    pub(super) fn declare(self, name: &str, value: &str) -> String {
        self.pick(format!("u64 {name} = {value};"), format!("let mut {name}: u64 = {value};"))
    }

    pub(super) fn declare_zeros(self, name: &str, length: u64) -> String {
        self.pick(format!("u64 {name}[{length}] = {{0}};"), format!("let mut {name} = vec![0u64; {length}];"))
    }

    pub(super) fn element(self, name: &str, index: &str) -> String {
        self.pick(format!("{name}[{index}]"), format!("{name}[({index}) as usize]"))
    }

    pub(super) fn declare_own(self, length: u64) -> String {
        self.pick(
            format!("struct own owned = open_own({length}), *own = &owned;"),
            format!("let own = &mut open_own({length});"),
        )
    }

    /// The start of a view, read from the table of views.
    pub(super) fn view_start(self, view: usize, array: usize) -> String {
        self.pick(format!("((R{array} *)views[{view}])"), format!("(*views.add({view}) as *mut R{array})"))
    }

    pub(super) fn declare_pointer(self, name: &str, value: &str) -> String {
        format!("{} {name} = {value};", self.pick("__auto_type", "let"))
    }

    pub(super) fn count(self, name: &str, from: &str, to: &str) -> String {
        self.pick(
            format!("for (u64 {name} = {from}; {name} < {to}; {name}++) {{"),
            format!("for {name} in {from}..{to} {{"),
        )
    }

    pub(super) fn record_at(self, start: &str, index: &str) -> String {
        self.pick(format!("{start}[{index}]"), format!("(*{start}.add(({index}) as usize))"))
    }

    /// A byte pointer, `offset` bytes into `place`.
    pub(super) fn address(self, place: &str, offset: u64) -> String {
        self.pick(format!("((u8 *)&{place} + {offset})"), format!("(&raw mut {place} as *mut u8).add({offset})"))
    }

    pub(super) fn cast(self, value: &str, bits: u64) -> String {
        self.pick(format!("(u{bits})({value})"), format!("(({value}) as u{bits})"))
    }

    /// Calls the atomic `operation`: `load`, `store` or `fetch_add`.
    pub(super) fn atomic(self, operation: &str, place: &str, bits: u64, value: Option<&str>, order: Order) -> String {
        let value = value.map(|value| format!("{}, ", self.cast(value, bits))).unwrap_or_default();
        let order = match order {
            Order::Relaxed => self.pick("__ATOMIC_RELAXED", "Relaxed"),
            Order::Acquire => self.pick("__ATOMIC_ACQUIRE", "Acquire"),
            Order::Release => self.pick("__ATOMIC_RELEASE", "Release"),
            Order::Sequential => self.pick("__ATOMIC_SEQ_CST", "SeqCst"),
        };
        let suffix = if operation.starts_with("fetch") { "" } else { "_n" };
        self.pick(
            format!("__atomic_{operation}{suffix}(&{place}, {value}{order})"),
            format!("AtomicU{bits}::from_ptr(&raw mut {place}).{operation}({value}{order})"),
        )
    }
}
