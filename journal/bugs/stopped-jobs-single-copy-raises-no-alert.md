# A stopped job's single copy raised no alert

**Status:** mended: an alert tells of the restart, though not of the data.

- **Found by:** a tester of the operator's tools.
- **How it showed:** a lender crashed and was back within seconds while a job was suspended. That job's data had one copy, and no rule fired.
- **Cause:** only the job exports that figure, and a stopped job serves no metrics.
- **Fix:** the rule `FarsideLenderRestarted`, which sends the operator to `farside status`.
- **Test:** `tests/alerts/check`.
- **Cost:** it also fires for half an hour after a planned restart.
- **Attempts to break it:** a tester's notes: With a real Prometheus, a quick restart beside a stopped job raised the alert in four clusters of four, and nothing raised
  it before. It held.
