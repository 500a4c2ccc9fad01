# The CPU time from a header to a layer

The measurements follow in the next commit.
