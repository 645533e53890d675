//! SMTP, DKIM and mailbox reading for qcf registration.
