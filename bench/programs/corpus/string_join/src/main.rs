//! Joins logins to users by their e-mail addresses, which are owned strings, and keeps the matches as pairs of references.

use std::collections::HashMap;

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const LOGINS_PER_USER: usize = 4;
/// Each row with its string; a user's place in the table; a login's match.
const BYTES_PER_USER: usize = (size_of::<User>() + 40 + 40) + LOGINS_PER_USER * (size_of::<Login>() + 40 + 24);

struct User {
    email: String,
    plan: u32,
    since: u32,
}

struct Login {
    email: String,
    time: u64,
}

fn main() {
    let options = Options::init("string_join");
    let user_count = options.bytes / BYTES_PER_USER;
    let [names, picks] = [0, 1].map(|stream| Random::new(options.seed, stream));
    let email = |user: usize| format!("{:x}@example.org", names.at(user));
    let (users, logins): (Vec<User>, Vec<Login>) = phase("generate", || {
        let user = |i| User { email: email(i), plan: i as u32 % 5, since: i as u32 % 4000 };
        let login = |i| Login { email: email(skewed(picks.at(i), user_count * 5 / 4)), time: i as u64 };
        (
            (0..user_count).into_par_iter().map(user).collect(),
            (0..user_count * LOGINS_PER_USER).into_par_iter().map(login).collect(),
        )
    });

    let by_email: HashMap<&str, &User> = phase("build", || users.iter().map(|user| (&*user.email, user)).collect());
    let matches: Vec<(&Login, &User)> =
        phase("probe", || logins.par_iter().filter_map(|login| Some((login, *by_email.get(&*login.email)?))).collect());
    let digest = phase("report", || {
        let digest = |(login, user): &(&Login, &User)| digest_pair(login.time, u64::from(user.plan * user.since));
        matches.par_iter().map(digest).reduce(|| 0, u64::wrapping_add)
    });
    println!("matches {}\ndigest {digest:016x}", matches.len());
}
