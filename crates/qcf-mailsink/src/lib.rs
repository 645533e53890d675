//! An SMTP server that keeps a Maildir for each recipient, for local qcf clusters.
