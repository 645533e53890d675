//! Load generation, fault injection and history checks for qcf.
