//! Which moves of pages (`UFFDIO_MOVE`) can crash this machine's kernel. See journal/kernels-that-crash-in-a-move.md.

/// The pages that a job must not move. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MoveHazard {
    None,
    /// A huge page that the move would split may be migrating (CVE-2025-38686).
    HugePages,
    /// Any page may be in swap (CVE-2025-38242).
    AllPages,
}

impl MoveHazard {
    pub fn of_this_machine() -> Self {
        Self::of(&rustix::system::uname().release().to_string_lossy(), rustix::system::sysinfo().totalswap > 0)
    }

    /// The last such crash was mended in 6.17 and 6.12.43. A vendor's release does not say which fixes it has.
    fn of(release: &str, has_swap: bool) -> Self {
        let number = |text: &str| text.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
        let version: Vec<u32> = release.split('.').take(3).map_while(number).collect();
        if version[..] >= [6, 17][..] || version.starts_with(&[6, 12]) && version[..] >= [6, 12, 43][..] {
            Self::None
        } else if has_swap {
            Self::AllPages
        } else {
            Self::HugePages
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernels_that_can_crash_in_a_move_are_known() {
        let hazards = |release| [false, true].map(|has_swap| MoveHazard::of(release, has_swap));
        for release in ["6.8.0-51-generic", "6.12.42+deb13-amd64", "6.12.0-55.el10.x86_64", "6.14.11", "6.16"] {
            assert_eq!(hazards(release), [MoveHazard::HugePages, MoveHazard::AllPages], "{release}");
        }
        for release in ["6.12.43+deb13-amd64", "6.12.107", "6.17.0-5-generic", "6.18", "7.0.1-arch1"] {
            assert_eq!(hazards(release), [MoveHazard::None; 2], "{release}");
        }
    }
}
