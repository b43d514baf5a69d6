//! The notice of a job's exit, at which lenders take its memory back.

use std::time::Duration;

use etcd_client::{PutOptions, Txn, TxnOp};
use farside_wire::JobId;

use super::connection::{Connection, Error};
use super::records::{self, MARK};
use super::signed;

/// How long the notice of a job's exit stays, for lenders that were cut off when it was posted.
pub(crate) const EXIT_NOTICE_TIME: Duration = Duration::from_secs(3600);

pub(crate) async fn announce_exit(connection: Connection, job: JobId) -> Result<(), Error> {
    let (mut client, lease) = connection.grant(EXIT_NOTICE_TIME).await?;
    let key = records::exit_key(job);
    let notice = signed::sign(&connection.secret, &key, MARK);
    let changes = [
        TxnOp::put(key, notice, Some(PutOptions::new().with_lease(lease))),
        TxnOp::delete(records::job_key(job), None),
        TxnOp::delete(records::started_key(job), None),
        TxnOp::delete(records::dormant_key(job), None),
    ];
    connection.bounded(client.txn(Txn::new().and_then(changes))).await.map(drop)
}
