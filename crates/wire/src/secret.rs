//! The cluster's secret. It keys the handshake's proofs and the directory's signatures, and never crosses the wire itself.

use std::ptr::NonNull;
use std::sync::Arc;
use std::{fmt, io};

use rustix::io::retry_on_intr;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{JobId, decode_text, visible_text};

/// A key derived from the contents of the cluster's secret file, or from that for [one heap](Self::for_heap).
///
/// It is serialisable so that a launcher can hand it to a job over a private socket.
#[derive(Clone)]
pub struct Secret {
    page: Arc<KeyPage>,
    /// The only heap that it opens, unless it is the cluster's own.
    heap: Option<JobId>,
    /// The key of the file's very bytes, if its text gives another. Entries that were stored before 0.4.0 are signed with it.
    verbatim: Option<Arc<Self>>,
}

/// A page that holds a key, and that neither a forked child nor a core dump gets. The child may give up its rights.
struct KeyPage(NonNull<[u8; 32]>);

// SAFETY: the page is never written after `new`.
unsafe impl Send for KeyPage {}
// SAFETY: likewise.
unsafe impl Sync for KeyPage {}

impl KeyPage {
    fn new(key: &[u8; 32]) -> Self {
        let (access, bytes) = (ProtFlags::READ | ProtFlags::WRITE, key.len());
        // SAFETY: the page is new, and ours alone.
        unsafe {
            let page =
                mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE).expect("a page for the secret");
            for advice in [Advice::LinuxWipeOnFork, Advice::LinuxDontDump] {
                madvise(page, bytes, advice).expect("advice that Linux has taken since 4.14");
            }
            page.cast::<[u8; 32]>().write(*key);
            Self(NonNull::new_unchecked(page.cast()))
        }
    }

    fn key(&self) -> &[u8; 32] {
        // SAFETY: it is mapped until the drop.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for KeyPage {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the page any more.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), size_of::<[u8; 32]>()) };
    }
}

/// Runs `work`, which handles a key, and then clears the copies that it has left on the stack.
fn without_traces<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    #[inline(never)]
    fn clear() {
        std::hint::black_box(&mut [0_u8; 8 << 10]);
    }
    let result = call(work);
    clear();
    result
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let keys = self.page.key().iter().chain(self.verbatim.iter().flat_map(|it| it.page.key()));
        serializer.collect_seq(keys.map(|&byte| u64::from(byte)).chain(self.heap.map(|heap| heap.0)))
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        without_traces(|| deserializer.deserialize_seq(KeyAndHeap))
    }
}

/// It leaves no copy in allocated memory.
struct KeyAndHeap;

impl<'de> Visitor<'de> for KeyAndHeap {
    type Value = Secret;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("32 bytes, and perhaps a heap's id or 32 more")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut numbers: A) -> Result<Secret, A::Error> {
        let (mut keys, mut count, mut last) = ([[0; 32]; 2], 0, 0_u64);
        for byte in keys.as_flattened_mut() {
            let Some(number) = numbers.next_element::<u64>()? else { break };
            (*byte, count, last) = (number.to_le_bytes()[0], count + 1, number);
        }
        let secret = |index: usize, heap| Secret::new(&keys[index], heap);
        match count {
            32 => Ok(secret(0, None)),
            33 => Ok(secret(0, Some(JobId(last)))),
            64 => Ok(Secret { verbatim: Some(Arc::new(secret(1, None))), ..secret(0, None) }),
            _ => Err(A::Error::invalid_length(count, &self)),
        }
    }
}

impl Secret {
    fn new(key: &[u8; 32], heap: Option<JobId>) -> Self {
        Self { page: Arc::new(KeyPage::new(key)), heap, verbatim: None }
    }

    /// A key with which lenders admit a caller to this heap, and to nothing else.
    #[must_use]
    pub fn for_heap(&self, heap: JobId) -> Self {
        without_traces(|| Self::new(&self.key_for(Some(heap)), Some(heap)))
    }

    pub(crate) fn heap(&self) -> Option<JobId> {
        self.heap
    }

    fn key_for(&self, heap: Option<JobId>) -> [u8; 32] {
        let derive = |heap: JobId| {
            blake3::Hasher::new_keyed(self.page.key()).update(b"key of a heap").update(&heap.0.to_le_bytes()).finalize()
        };
        heap.filter(|_| heap != self.heap).map_or(*self.page.key(), |heap| derive(heap).into())
    }

    /// Derives the key from a secret file's contents. If they are text, it does not matter how that was saved.
    pub fn from_bytes(contents: &[u8]) -> Self {
        let derive = |bytes| Self::new(&blake3::derive_key("farside cluster secret, version 1", bytes), None);
        let (meant, verbatim) = (Self::meant_by(contents), contents.trim_ascii());
        Self { verbatim: (meant != verbatim).then(|| Arc::new(derive(verbatim))), ..derive(&meant) }
    }

    /// What counts of a secret file's contents.
    pub fn meant_by(contents: &[u8]) -> Vec<u8> {
        decode_text(contents).map_or_else(|| contents.trim_ascii().into(), |text| visible_text(&text).into())
    }

    /// Fresh random contents for a secret file: 64 hexadecimal digits.
    pub fn generate_text() -> io::Result<String> {
        Ok(blake3::Hash::from_bytes(random_bytes()?).to_hex().to_string())
    }

    /// A signature, in hexadecimal, by which other holders of the secret know that one of them gave `name` this `value`.
    pub fn sign(&self, name: &[u8], value: &[u8]) -> String {
        self.signature(name, value).to_hex().to_string()
    }

    /// Whether `signature` is what [`Self::sign`] gives.
    pub fn has_signed(&self, name: &[u8], value: &[u8], signature: &str) -> bool {
        blake3::Hash::from_hex(signature).is_ok_and(|given| given == self.signature(name, value))
            || self.verbatim.as_ref().is_some_and(|it| it.has_signed(name, value, signature))
    }

    fn signature(&self, name: &[u8], value: &[u8]) -> blake3::Hash {
        self.prove(None, &[b"signature", &(name.len() as u64).to_le_bytes(), name, value])
    }

    /// A proof that its author knows the secret, or the key of that `heap`, bound to `parts`. Proofs compare in constant time.
    pub(crate) fn prove(&self, heap: Option<JobId>, parts: &[&[u8]]) -> blake3::Hash {
        without_traces(|| {
            let mut hasher = blake3::Hasher::new_keyed(&self.key_for(heap));
            for part in parts {
                hasher.update(part);
            }
            hasher.finalize()
        })
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Bytes from the operating system's generator, for ids and nonces.
pub fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let (mut bytes, mut filled) = ([0; N], 0);
    // The C library's `getrandom` is a cancellation point, and this may run on a thread of a job's program.
    while filled < N {
        filled += retry_on_intr(|| getrandom(&mut bytes[filled..], GetRandomFlags::empty()))?;
    }
    Ok(bytes)
}
