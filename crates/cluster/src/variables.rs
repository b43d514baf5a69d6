//! The `FARSIDE_` environment variables, and a warning for those that nothing reads.

/// etcd's endpoints.
pub const CLUSTER: &str = "FARSIDE_CLUSTER";
/// The file that holds the cluster's secret.
pub const SECRET_FILE: &str = "FARSIDE_SECRET_FILE";
/// The authority that signed etcd's certificates. Setting it turns TLS to etcd on.
// With the two files below, it keeps strangers from reading or writing the directory; neither gain nor cost was
// measured. Off by default because etcd needs certificates first, which deploy/make-config issues. Turn it on wherever
// others can reach etcd. See SECURITY.md and journal/bugs/etcd-writer-reads-and-changes-heap.md.
pub const ETCD_CA_FILE: &str = "FARSIDE_ETCD_CA_FILE";
/// The certificate to show to etcd.
pub const ETCD_CERT_FILE: &str = "FARSIDE_ETCD_CERT_FILE";
/// That certificate's private key.
pub const ETCD_KEY_FILE: &str = "FARSIDE_ETCD_KEY_FILE";
/// Whether a lender encrypts its connections.
pub const TLS: &str = "FARSIDE_TLS";
/// A lender's rack.
pub const RACK: &str = "FARSIDE_RACK";
/// Whether a kernel before 6.17 has been mended by its vendor: see `farside run`'s option of that name.
pub const MENDED_KERNEL: &str = "FARSIDE_MENDED_KERNEL";
/// How much a lender logs.
pub const LOG: &str = "FARSIDE_LOG";

/// For tests of the governor: see `farside run`'s hidden option of that name.
pub const GOVERNOR: &str = "FARSIDE_GOVERNOR";

/// Set by Farside's own tools, for the processes that they start.
const INTERNAL: &[&str] = &[
    farside_launch::HANDOVER_VARIABLE,
    "FARSIDE_PROFILE",
    "FARSIDE_INNER_RUSTC_WRAPPER",
    "FARSIDE_USER_LLD",
    "FARSIDE_USER_LTO",
];

const KNOWN: &[&str] = &[
    CLUSTER,
    SECRET_FILE,
    ETCD_CA_FILE,
    ETCD_CERT_FILE,
    ETCD_KEY_FILE,
    TLS,
    RACK,
    MENDED_KERNEL,
    LOG,
    GOVERNOR,
    farside_launch::CHILDREN_VARIABLE,
    farside_abi::TUNED_FIBERS_VARIABLE,
];

/// Says on standard error which `FARSIDE_` variables are set to no effect.
pub fn warn_of_unknown() {
    for warning in std::env::vars_os().filter_map(|(name, _)| warning(&name.to_string_lossy())) {
        eprintln!("farside: {warning}");
    }
}

fn warning(name: &str) -> Option<String> {
    if !name.starts_with("FARSIDE_") || KNOWN.contains(&name) || INTERNAL.contains(&name) {
        return None;
    }
    let nearest =
        KNOWN.iter().map(|known| (!known.starts_with(name), strsim::damerau_levenshtein(name, known), known)).min();
    Some(match nearest {
        Some((_, distance, known)) if distance <= 5 => {
            format!("ignoring the unknown variable {name}; did you mean {known}?")
        }
        _ => format!("ignoring the unknown variable {name}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unknown_variables_of_ours_are_mentioned() {
        assert_eq!(warning("PATH"), None);
        assert_eq!(warning(CLUSTER), None);
        assert!(warning("FARSIDE_CLUSTRE").unwrap().ends_with("FARSIDE_CLUSTER?"));
        assert!(warning("FARSIDE_SECRET").unwrap().ends_with("FARSIDE_SECRET_FILE?"));
        assert!(warning("FARSIDE_LOCAL_MEMORY").unwrap().ends_with("FARSIDE_LOCAL_MEMORY"));
    }
}
