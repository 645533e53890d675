# profile-1: a profile that could not be read counted as absent

**Found by** a model-run test or review.

**How it showed.** With a directory of mode 0, `qcf status` and `qcf send --temporary` connected without the profile's proxy, and `qcf wipe` said that there was no profile.

**Cause.** `Profile::exists` called `Path::exists`, which turns every error into false.

**Fix.** It returns false only if the name is not found, and no symbolic link on its path lacks a target, as one to an unmounted disk does. Opening the profile then reports the cause.

**Set aside.** Returning a `Result` would break every caller, and each would only pass on the error that opening gives anyway.

**Cost.** A profile cannot be created through a link whose target is missing.

**Tests.** `profile_that_cannot_be_found_is_not_absent` in `qcf-profile`.
