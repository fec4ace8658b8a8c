"""Linearizable key-value storage: the interface, etcd and an in-memory implementation."""
