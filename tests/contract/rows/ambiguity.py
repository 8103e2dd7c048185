"""Rule D: ambiguous input is refused unless the user declares its meaning."""

ROWS = []
