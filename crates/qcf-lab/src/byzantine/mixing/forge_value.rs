//! Signs and sends one kind of invalid value, as an author, a holder of key shares, a combiner, an
//! attester or a dealer. The replica itself alters the value, since only it has the real one.

use qcf_server::MixingFault;

use crate::byzantine::behavior::{Behavior, Server};

pub struct ForgeValue(pub MixingFault);

impl Behavior for ForgeValue {
    fn has_mixing_fault(&self, server: &Server, fault: MixingFault) -> bool {
        if fault == self.0 {
            server.record_lie();
        }
        fault == self.0
    }
}
