# tools-309: `qcf-operator` left an earlier package `qcf` installed, whose removal stopped the services

**Found by** a model-run test in a dpkg root of its own. No release had it.

**Cause.** dpkg drops a package without its `prerm` only if another has replaced all of its files. The documents had moved into subdirectories, so the old package kept its own. The test's old package had no documents.

**Fix.** The packages have a symbolic link at each earlier path, from `packaging/moved-documents`. The old `prerm` cannot be changed, and a conflict would run it.

**Limit.** The packages of 0.2 and 0.3 also have the files of the mix, so they must first be upgraded under their own name, as the manual says.

**Test.** `packaging/test-deb-upgrade`, whose old package now has documents, was seen failing without the links.
