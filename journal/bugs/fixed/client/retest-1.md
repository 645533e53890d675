# retest-1: a failed read of the rollback journal reported an intact profile as damaged

Found by a model-run test of the fix for [store-1](store-1.md), which has its cause, fix, cost and test.
