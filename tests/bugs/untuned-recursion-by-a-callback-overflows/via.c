long via(long (*p)(long), long d) { return p(d) + 1; }
