//! The out-of-line parts of libstdc++'s containers, written again so that the pass can see into them.
//!
//! `build.rs` compiles this file to LLVM IR, and `src/library.rs` puts each `stand_in.SYMBOL` in the place of calls to
//! `SYMBOL`. The layouts are fixed by libstdc++'s ABI, since its headers inline code that uses them. So a container may be
//! changed by a stand-in in one place and by the library in another.

#![no_std]
#![allow(unsafe_op_in_unsafe_fn)]

use core::mem::MaybeUninit;
use core::ptr::{copy, null_mut};

unsafe extern "C-unwind" {
    #[link_name = "_Znwm"]
    fn allocate(bytes: usize) -> *mut u8;
    #[link_name = "_ZNKSt8__detail20_Prime_rehash_policy11_M_next_bktEm"]
    fn library_next_bucket_count(policy: *mut Policy, least: usize) -> usize;
    #[link_name = "_ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE10_M_replaceEmmPKcm"]
    fn library_replace(string: *mut String, at: usize, removed: usize, from: *const u8, added: usize) -> *mut String;
    #[link_name = "_ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_appendEPKcm"]
    fn library_append(string: *mut String, from: *const u8, added: usize) -> *mut String;
    #[link_name = "_ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_createERmm"]
    fn library_create(string: *mut String, capacity: *mut usize, old: usize) -> *mut u8;
    #[link_name = "_ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE7reserveEm"]
    fn library_reserve(string: *mut String, capacity: usize);
}

unsafe extern "Rust" {
    #[link_name = "_ZNKSt8__detail20_Prime_rehash_policy14_M_need_rehashEmmm"]
    fn library_need_rehash(policy: *mut Policy, buckets: usize, elements: usize, more: usize) -> Rehash;
}

unsafe extern "C" {
    #[link_name = "_ZdlPv"]
    fn release(block: *mut u8);
    fn strlen(string: *const u8) -> usize;
    fn memcmp(left: *const u8, right: *const u8, bytes: usize) -> i32;
}

// ---- std::map and std::set: a red-black tree. The header's parent is the root, whose parent is the header; and the
// header's children are the first and the last node.

const RED: u32 = 0;
const BLACK: u32 = 1;
const LEFT: usize = 0;
const RIGHT: usize = 1;

#[repr(C)]
pub struct Node {
    colour: u32,
    parent: *mut Node,
    children: [*mut Node; 2],
}

#[inline(always)]
unsafe fn child<'a>(node: *mut Node, side: usize) -> &'a mut *mut Node {
    &mut (*node).children[side & 1]
}

#[inline(always)]
unsafe fn is_red(node: *mut Node) -> bool {
    !node.is_null() && (*node).colour == RED
}

#[inline(always)]
unsafe fn side_of(node: *mut Node, parent: *mut Node) -> usize {
    usize::from(*child(parent, LEFT) != node)
}

#[inline(always)]
unsafe fn furthest(mut node: *mut Node, side: usize) -> *mut Node {
    while !child(node, side).is_null() {
        node = *child(node, side);
    }
    node
}

/// The next node in order towards one side, or the header after the last.
#[inline(always)]
unsafe fn neighbour(mut node: *mut Node, side: usize) -> *mut Node {
    if !child(node, side).is_null() {
        return furthest(*child(node, side), side ^ 1);
    }
    let mut above = (*node).parent;
    while *child(above, side) == node {
        (node, above) = (above, (*above).parent);
    }
    // If the root is the last node, the climb has gone through the header and back to the root.
    if side == RIGHT && *child(node, side) == above { node } else { above }
}

#[unsafe(export_name = "stand_in._ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base")]
pub unsafe extern "C" fn next(node: *mut Node) -> *mut Node {
    neighbour(node, RIGHT)
}

#[unsafe(export_name = "stand_in._ZSt18_Rb_tree_decrementPSt18_Rb_tree_node_base")]
pub unsafe extern "C" fn previous(node: *mut Node) -> *mut Node {
    let is_header = (*node).colour == RED && (*(*node).parent).parent == node;
    if is_header { *child(node, RIGHT) } else { neighbour(node, LEFT) }
}

/// Hangs `new`, which may be null, where `old` hangs.
#[inline(always)]
unsafe fn replace(header: *mut Node, old: *mut Node, new: *mut Node) {
    let parent = (*old).parent;
    *(if parent == header { &mut (*header).parent } else { child(parent, side_of(old, parent)) }) = new;
    if !new.is_null() {
        (*new).parent = parent;
    }
}

#[inline(always)]
unsafe fn adopt(parent: *mut Node, side: usize, node: *mut Node) {
    *child(parent, side) = node;
    if !node.is_null() {
        (*node).parent = parent;
    }
}

/// Moves a node down to one side, and its other child up.
#[inline(always)]
unsafe fn rotate(header: *mut Node, node: *mut Node, side: usize) {
    let risen = *child(node, side ^ 1);
    adopt(node, side ^ 1, *child(risen, side));
    replace(header, node, risen);
    adopt(risen, side, node);
}

#[unsafe(export_name = "stand_in._ZSt29_Rb_tree_insert_and_rebalancebPSt18_Rb_tree_node_baseS0_RS_")]
pub unsafe extern "C" fn insert(is_left: bool, mut node: *mut Node, parent: *mut Node, header: *mut Node) {
    let side = usize::from(!is_left);
    ((*node).colour, (*node).parent, (*node).children) = (RED, parent, [null_mut(); 2]);
    if parent == header {
        ((*header).parent, (*header).children) = (node, [node; 2]);
    } else {
        *child(parent, side) = node;
        if *child(header, side) == parent {
            *child(header, side) = node;
        }
    }
    while (*node).parent != header && is_red((*node).parent) {
        let (mut parent, grandparent) = ((*node).parent, (*(*node).parent).parent);
        let side = side_of(parent, grandparent);
        let uncle = *child(grandparent, side ^ 1);
        (*grandparent).colour = RED;
        if is_red(uncle) {
            ((*parent).colour, (*uncle).colour, node) = (BLACK, BLACK, grandparent);
            continue;
        }
        if *child(parent, side) != node {
            rotate(header, parent, side);
            parent = node;
        }
        (*parent).colour = BLACK;
        rotate(header, grandparent, side ^ 1);
        return;
    }
    if (*node).parent == header {
        (*node).colour = BLACK;
    }
}

#[unsafe(export_name = "stand_in._ZSt28_Rb_tree_rebalance_for_erasePSt18_Rb_tree_node_baseRS_")]
pub unsafe extern "C" fn erase(erased: *mut Node, header: *mut Node) -> *mut Node {
    let [left, right] = (*erased).children;
    // One place in the tree is lost. `node`, which may be null, takes it, below `parent`.
    let (mut node, mut parent, lost_colour);
    if left.is_null() || right.is_null() {
        (node, parent, lost_colour) = (if left.is_null() { right } else { left }, (*erased).parent, (*erased).colour);
        replace(header, erased, node);
        for side in [LEFT, RIGHT] {
            if *child(header, side) == erased {
                *child(header, side) = if node.is_null() { parent } else { furthest(node, side) };
            }
        }
    } else {
        let heir = furthest(right, LEFT);
        (node, parent, lost_colour) = (*child(heir, RIGHT), heir, (*heir).colour);
        if heir != right {
            parent = (*heir).parent;
            adopt(parent, LEFT, node);
            adopt(heir, RIGHT, right);
        }
        adopt(heir, LEFT, left);
        replace(header, erased, heir);
        (*heir).colour = (*erased).colour;
    }
    if lost_colour == RED {
        return erased;
    }
    while parent != header && !is_red(node) {
        let side = side_of(node, parent);
        let mut sibling = *child(parent, side ^ 1);
        if is_red(sibling) {
            ((*sibling).colour, (*parent).colour) = (BLACK, RED);
            rotate(header, parent, side);
            sibling = *child(parent, side ^ 1);
        }
        let (near, far) = (*child(sibling, side), *child(sibling, side ^ 1));
        if !is_red(near) && !is_red(far) {
            ((*sibling).colour, node, parent) = (RED, parent, (*parent).parent);
            continue;
        }
        if !is_red(far) {
            rotate(header, sibling, side ^ 1);
            sibling = near;
        }
        (*sibling).colour = (*parent).colour;
        ((*parent).colour, (**child(sibling, side ^ 1)).colour) = (BLACK, BLACK);
        rotate(header, parent, side);
        return erased;
    }
    if !node.is_null() {
        (*node).colour = BLACK;
    }
    erased
}

// ---- std::list

#[repr(C)]
pub struct Link {
    next: *mut Link,
    previous: *mut Link,
}

#[unsafe(export_name = "stand_in._ZNSt8__detail15_List_node_base7_M_hookEPS0_")]
pub unsafe extern "C" fn hook(link: *mut Link, next: *mut Link) {
    let previous = (*next).previous;
    *link = Link { next, previous };
    ((*previous).next, (*next).previous) = (link, link);
}

#[unsafe(export_name = "stand_in._ZNSt8__detail15_List_node_base9_M_unhookEv")]
pub unsafe extern "C" fn unhook(link: *mut Link) {
    let Link { next, previous } = *link;
    ((*previous).next, (*next).previous) = (next, previous);
}

// ---- std::unordered_map and std::unordered_set. The library chooses the sizes, but on a copy of the table's policy.
// These stay calls, as growth paths do: inlined, they would draw a table's rehash into the loop that fills it.

#[repr(C)]
pub struct Policy {
    most_load: f32,
    /// The table grows when it would hold more elements.
    limit: usize,
}

/// Whether to rehash, and to how many buckets. Clang returns the pair as `{ i8, i64 }`, and so does Rust's own convention.
type Rehash = (u8, usize);

#[inline(always)]
unsafe fn on_a_copy<T>(policy: *mut Policy, ask: impl FnOnce(*mut Policy) -> T) -> T {
    let mut copy = Policy { most_load: (*policy).most_load, limit: (*policy).limit };
    let answer = ask(&raw mut copy);
    (*policy).limit = copy.limit;
    answer
}

#[inline(never)]
#[unsafe(export_name = "stand_in._ZNKSt8__detail20_Prime_rehash_policy14_M_need_rehashEmmm")]
pub unsafe fn need_rehash(policy: *mut Policy, buckets: usize, elements: usize, more: usize) -> Rehash {
    if elements.wrapping_add(more) < (*policy).limit {
        return (0, 0);
    }
    on_a_copy(policy, |copy| library_need_rehash(copy, buckets, elements, more))
}

#[inline(never)]
#[unsafe(export_name = "stand_in._ZNKSt8__detail20_Prime_rehash_policy11_M_next_bktEm")]
pub unsafe extern "C-unwind" fn next_bucket_count(policy: *mut Policy, least: usize) -> usize {
    on_a_copy(policy, |copy| library_next_bucket_count(copy, least))
}

// ---- std::string

/// A short string's bytes lie in place of `capacity` and `rest`.
#[repr(C)]
pub struct String {
    bytes: *mut u8,
    length: usize,
    capacity: usize,
    rest: usize,
}

const SHORT_CAPACITY: usize = 15;
/// Anything longer is left to the library, which knows its own limit and what to throw there.
const MAX_BYTES: usize = 1 << 40;

#[inline(always)]
unsafe fn short_bytes(string: *mut String) -> *mut u8 {
    (&raw mut (*string).capacity).cast()
}

#[inline(always)]
unsafe fn capacity(string: *mut String) -> usize {
    if (*string).bytes == short_bytes(string) { SHORT_CAPACITY } else { (*string).capacity }
}

/// Allocates room for a string that grows from an `old` capacity, and says how much that is.
#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_createERmm")]
pub unsafe extern "C-unwind" fn create(string: *mut String, capacity: *mut usize, old: usize) -> *mut u8 {
    let mut wanted = *capacity;
    if wanted > MAX_BYTES {
        let bytes = library_create(string, &raw mut wanted, old);
        *capacity = wanted;
        return bytes;
    }
    *capacity = if wanted > old { wanted.max(2 * old) } else { wanted };
    allocate(*capacity + 1)
}

/// Moves a string to a new block, with `added` bytes in place of those `removed`. The caller sets its length, and any bytes
/// that it does not supply.
#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_mutateEmmPKcm")]
pub unsafe extern "C-unwind" fn move_out(string: *mut String, at: usize, removed: usize, from: *const u8, added: usize) {
    let (old, length) = ((*string).bytes, (*string).length);
    let mut room = length - removed + added;
    let bytes = create(string, &raw mut room, capacity(string));
    copy(old, bytes, at);
    if !from.is_null() {
        copy(from, bytes.add(at), added);
    }
    copy(old.add(at + removed), bytes.add(at + added), length - at - removed);
    if old != short_bytes(string) {
        release(old);
    }
    ((*string).bytes, (*string).capacity) = (bytes, room);
}

#[inline(always)]
unsafe fn set_length(string: *mut String, length: usize) {
    ((*string).length, *(*string).bytes.add(length)) = (length, 0);
}

/// Keeps the first `kept` bytes, and puts others after them. Those may be part of the string.
#[inline(always)]
unsafe fn set_tail(string: *mut String, kept: usize, from: *const u8, added: usize) {
    if kept + added > capacity(string) {
        move_out(string, kept, (*string).length - kept, from, added);
    } else {
        copy(from, (*string).bytes.add(kept), added);
    }
    set_length(string, kept + added);
}

/// Versions of the library differ in whether this may shrink a string, so that case is left to it.
#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE7reserveEm")]
pub unsafe extern "C-unwind" fn reserve(string: *mut String, wanted: usize) {
    let (length, old) = ((*string).length, capacity(string));
    if wanted > MAX_BYTES || wanted < old && (*string).bytes != short_bytes(string) {
        library_reserve(string, wanted);
    } else if wanted > old {
        move_out(string, length, 0, core::ptr::null(), wanted - length);
        set_length(string, length);
    }
}

/// Fills a string that is being constructed, and so far points at its short bytes.
#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE12_M_constructEmc")]
pub unsafe extern "C-unwind" fn construct(string: *mut String, length: usize, byte: i8) {
    if length > SHORT_CAPACITY {
        let mut room = length;
        (*string).bytes = create(string, &raw mut room, 0);
        (*string).capacity = room;
    }
    (*string).bytes.write_bytes(byte as u8, length);
    set_length(string, length);
}

#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE8_M_eraseEmm")]
pub unsafe extern "C" fn erase_part(string: *mut String, at: usize, removed: usize) {
    let (bytes, length) = ((*string).bytes, (*string).length - removed);
    copy(bytes.add(at + removed), bytes.add(at), length - at);
    set_length(string, length);
}

#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE4swapERS4_")]
pub unsafe extern "C" fn swap(left: *mut String, right: *mut String) {
    // Part of a short string's room may never have been written.
    let both = [left, right].map(|from| ((*from).bytes, (*from).length, short_bytes(from).cast::<[MaybeUninit<usize>; 2]>().read()));
    for (from, to, (bytes, length, room)) in [(left, right, both[0]), (right, left, both[1])] {
        ((*to).bytes, (*to).length) = (if bytes == short_bytes(from) { short_bytes(to) } else { bytes }, length);
        short_bytes(to).cast::<[MaybeUninit<usize>; 2]>().write(room);
    }
}

#[unsafe(export_name = "stand_in._ZNKSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE7compareEPKc")]
pub unsafe extern "C" fn compare(string: *mut String, other: *const u8) -> i32 {
    let (length, others) = ((*string).length, strlen(other));
    match memcmp((*string).bytes, other, length.min(others)) {
        0 => (length.wrapping_sub(others) as i64).max(i32::MIN.into()).min(i32::MAX.into()) as i32,
        order => order,
    }
}

#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_assignERKS4_")]
pub unsafe extern "C-unwind" fn assign(string: *mut String, other: *mut String) {
    if string != other {
        set_tail(string, 0, (*other).bytes, (*other).length);
    }
}

#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE9_M_appendEPKcm")]
pub unsafe extern "C-unwind" fn append(string: *mut String, from: *const u8, added: usize) -> *mut String {
    if added > MAX_BYTES {
        return library_append(string, from, added);
    }
    set_tail(string, (*string).length, from, added);
    string
}

#[unsafe(export_name = "stand_in._ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE10_M_replaceEmmPKcm")]
pub unsafe extern "C-unwind" fn replace_part(
    string: *mut String,
    at: usize,
    removed: usize,
    from: *const u8,
    added: usize,
) -> *mut String {
    if added > MAX_BYTES || at + removed != (*string).length {
        return library_replace(string, at, removed, from, added);
    }
    set_tail(string, at, from, added);
    string
}
