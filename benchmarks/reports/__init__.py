"""Figures and plots from the output of the experiments."""
