"""Measurements of one component, or of the hardware."""
