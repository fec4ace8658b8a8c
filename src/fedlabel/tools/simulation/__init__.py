"""Scenarios, simulated experts and the two engines that run them."""
