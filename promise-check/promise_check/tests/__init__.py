"""Tests of the rules and of the period file parser."""
