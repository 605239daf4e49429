"""Lays out Harrowgate Port, runs it, and checks its ledger."""
