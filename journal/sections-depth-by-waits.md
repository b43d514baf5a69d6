# A slice gets further batches ahead if its loop keeps waiting

**Problem.** What a slice had in flight did not grow with the round trip: one batch, or two for chains.
