"""Measurements that start their own clusters."""
