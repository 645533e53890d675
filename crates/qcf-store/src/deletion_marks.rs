//! The empty files that tell a start which tables were deleted after the last snapshot, so that it does not
//! take them for damage. Each is a deleted table's file, renamed, and so needs no free space.

use qcf_protocol::mixing::Retention;

use crate::{
    error::Result,
    file::{DataFile, Directory},
};

/// Followed by the first retained period.
const PERIOD_MARK_PREFIX: &str = "deleted-before-";
/// Followed by the expiry cutoff of the tables of envelopes, in Unix milliseconds.
const EXPIRY_MARK_PREFIX: &str = "expired-before-";

/// Returns the names of the marks that record `retention`, each with the part that it records.
pub(crate) fn list_marks(retention: Retention) -> [(String, Retention); 2] {
    let Retention { first_period, expiry_cutoff_ms } = retention;
    [
        (format!("{PERIOD_MARK_PREFIX}{first_period}"), first_period.into()),
        (
            format!("{EXPIRY_MARK_PREFIX}{expiry_cutoff_ms}"),
            Retention { first_period: 0, ..retention },
        ),
    ]
}

/// Returns what the marks among the file `names` record together.
pub(crate) fn read_retention(names: impl IntoIterator<Item = String>) -> Retention {
    let marks = names.into_iter().filter_map(|name| parse_mark(&name));
    marks.fold(Retention::default(), |left, right| Retention {
        first_period: left.first_period.max(right.first_period),
        expiry_cutoff_ms: left.expiry_cutoff_ms.max(right.expiry_cutoff_ms),
    })
}

pub(crate) fn truncate_marks(directory: &Directory) -> Result<()> {
    let mut names = directory.list_names()?.into_iter().filter(|name| parse_mark(name).is_some());
    names.try_for_each(|name| DataFile::open(directory.get_path(&name))?.set_size(0))
}

/// Removes the marks that a published snapshot with `retention` makes obsolete. A snapshot stores the first
/// period of every mark, but no cutoff, and its metadata may still list tables before a later cutoff.
pub(crate) fn remove_marks(directory: &Directory, retention: Retention) -> Result<()> {
    let is_obsolete = |name: &String| {
        parse_mark(name).is_some_and(|mark| mark.expiry_cutoff_ms <= retention.expiry_cutoff_ms)
    };
    let mut names = directory.list_names()?.into_iter().filter(is_obsolete);
    names.try_for_each(|name| directory.remove_file(&name))
}

fn parse_mark(name: &str) -> Option<Retention> {
    if let Some(suffix) = name.strip_prefix(PERIOD_MARK_PREFIX) {
        return suffix.parse::<u32>().ok().map(Retention::from);
    }
    let expiry_cutoff_ms = name.strip_prefix(EXPIRY_MARK_PREFIX)?.parse().ok()?;
    Some(Retention { first_period: 0, expiry_cutoff_ms })
}
