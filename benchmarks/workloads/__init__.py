"""Load for a file system that is already running."""
