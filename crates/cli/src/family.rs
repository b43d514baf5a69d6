//! Finding a process's descendants.

/// The processes that descend from `roots`, after those. It leaves out each that `belongs` denies, with its descendants.
pub fn family_of(roots: Vec<u32>, belongs: impl Fn(u32) -> bool) -> Vec<u32> {
    let with_parent = |entry: std::fs::DirEntry| -> Option<(u32, u32)> {
        let (pid, status) = (entry.file_name().to_str()?.parse().ok()?, std::fs::read(entry.path().join("stat")).ok()?);
        Some((pid, String::from_utf8_lossy(&status).rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()?))
    };
    let all = std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(with_parent);
    let mut others: Vec<_> = all.filter(|(pid, _)| !roots.contains(pid)).collect();
    let mut family = roots;
    while let Some(at) = others.iter().position(|(_, parent)| family.contains(parent)) {
        family.extend(Some(others.swap_remove(at).0).filter(|&pid| belongs(pid)));
    }
    family
}
