"""The outside checker: it knows Farside only by its documents. See ../README.md."""
