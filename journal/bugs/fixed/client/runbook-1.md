# runbook-1: after an upgrade in a period's first hour, a saved request was in no fetch

The same bug as [slot-1](slot-1.md).
