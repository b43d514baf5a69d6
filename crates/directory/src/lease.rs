//! A key that stays in etcd while its owner lives, and comes back after an outage.

use std::time::Duration;

use etcd_client::{PutOptions, Txn, TxnOp};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::connection::{Connection, Error, RETRY_PAUSE};

/// How long a lease outlasts its last renewal.
pub const LEASE_TIME: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

type Entry = (String, Vec<u8>);

/// A lease that is renewed in the background, and taken out anew if it was lost. Dropping it lets the lease lapse.
#[derive(Debug)]
pub struct Registration(JoinHandle<()>);

impl Registration {
    /// Writes `leased` under a lease and `lasting` without one, both again whenever the lease is new.
    pub(crate) async fn start(connection: Connection, leased: Entry, lasting: Option<Entry>) -> Result<Self, Error> {
        let holder = Holder { connection, leased, lasting };
        let lease = holder.grant().await?;
        Ok(Self(tokio::spawn(holder.hold(lease))))
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.abort();
    }
}

struct Holder {
    connection: Connection,
    leased: Entry,
    lasting: Option<Entry>,
}

impl Holder {
    async fn grant(&self) -> Result<i64, Error> {
        let mut client = self.connection.client().await?;
        let lease = self.connection.bounded(client.lease_grant(LEASE_TIME.as_secs().cast_signed(), None)).await?.id();
        let put = |(key, value): &Entry, options| TxnOp::put(key.as_str(), value.as_slice(), options);
        let mut puts = vec![put(&self.leased, Some(PutOptions::new().with_lease(lease)))];
        puts.extend(self.lasting.iter().map(|entry| put(entry, None)));
        self.connection.bounded(client.txn(Txn::new().and_then(puts))).await?;
        Ok(lease)
    }

    async fn hold(self, mut lease: i64) {
        loop {
            let Err(error) = self.renew(lease).await;
            tracing::warn!(%error, "the lease could not be renewed; carrying on, and trying again");
            // A new lease takes the key over from the old one, whether or not that one has lapsed.
            lease = loop {
                match self.grant().await {
                    Ok(lease) => break lease,
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            };
            tracing::info!("registered with the directory again");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn renew(&self, lease: i64) -> Result<std::convert::Infallible, Error> {
        let mut client = self.connection.client().await?;
        let (mut keeper, mut answers) = self.connection.bounded(client.lease_keep_alive(lease)).await?;
        loop {
            sleep(RENEWAL_INTERVAL).await;
            self.connection.bounded(keeper.keep_alive()).await?;
            if self.connection.bounded(answers.message()).await?.is_none_or(|answer| answer.ttl() <= 0) {
                return Err(self.connection.give_up("the lease has lapsed".to_owned()).await);
            }
        }
    }
}
