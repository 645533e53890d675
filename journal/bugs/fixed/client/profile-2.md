# profile-2: an unexpanded `~` became a new profile

**Found by** a model-run test or review.

**How it showed.** `--profile=~/source`, or a quoted variable, created a directory named `~`. Its new profile had no proxy.

**Cause.** Shells expand `~` only at the start of an unquoted word.

**Fix.** The parser of every path argument, and so of its variable, expands `~` and `~/`. It refuses `~name`, and `~/path` if that path also exists literally, since an earlier release may have put a profile there. The library creates no profile under a path that starts with `~`.

**Set aside.** Refusing every `~` is simpler, but users expect it to work. Expanding without the check of the literal path would switch an existing user to another profile.

**Cost.** A file whose name starts with `~` needs `./`. Paths inside configuration files are not expanded.

**Tests.** `unexpanded_tilde_names_the_home_directory_or_is_refused` in `end_to_end`, and `no_profile_is_created_under_an_unexpanded_tilde` in `qcf-profile`.
