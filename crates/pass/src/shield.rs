//! Lets a caller go on after a panic in the pass.
//!
//! The tools are built to abort at a panic, as the runtime must be, so none can be caught. The work runs on a thread of its own
//! instead. If that panics, it hands over the message and sleeps for ever, before the process is aborted.

use std::cell::RefCell;
use std::sync::{Once, mpsc};
use std::{panic, thread};

/// LLVM recurses over the code that it works on.
const STACK_BYTES: usize = 64 << 20;

thread_local! {
    static AT_PANIC: RefCell<Option<mpsc::Sender<String>>> = const { RefCell::new(None) };
}

/// What one thread lends to another while it waits.
struct Lent<T>(T);

// SAFETY: only one of the two threads runs at a time, and neither LLVM's objects nor the pass's are tied to a thread.
unsafe impl<T> Send for Lent<T> {}

impl<T> Lent<T> {
    fn take(self) -> T {
        self.0
    }
}

/// Runs `work`. The error is the message of its panic; what it was changing is then half done, and must be thrown away.
pub fn run<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let Ok(Some(report)) = AT_PANIC.try_with(RefCell::take) else { return usual(info) };
            _ = report.send(info.to_string());
            while cfg!(panic = "abort") {
                thread::park();
            }
        }));
    });
    let (work, (panicked, message)) = (Lent(work), mpsc::channel());
    let on_its_own = move || {
        AT_PANIC.set(Some(panicked));
        let result = Lent(work.take()());
        AT_PANIC.take();
        result
    };
    // SAFETY: before this returns, the thread has ended or has stopped for good, so it outlives nothing that it uses.
    let worker = unsafe { thread::Builder::new().stack_size(STACK_BYTES).spawn_unchecked(on_its_own) };
    let worker = worker.map_err(|error| format!("cannot start a thread: {error}"))?;
    match message.recv() {
        Ok(message) if cfg!(panic = "abort") => Err(message),
        message => worker.join().map(Lent::take).map_err(|_| message.unwrap_or_default()),
    }
}
