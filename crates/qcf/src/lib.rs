//! Contact discovery for anonymity networks.
