/* Standard C does not reserve these names. */
long link(long first, long second) { return first + second; }
long unlink(long value) { return value - 1; }
