"""Simulation, fault testing, statistical audits and benchmarks."""
