"""Checks Tagwarden's promises from the outside. See README.md."""
