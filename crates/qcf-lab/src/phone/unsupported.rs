//! The emulation on a system without network namespaces: it cannot be created.

use std::{ops::Range, process::Command};

use anyhow::{Result, bail};

use super::{Execution, PhoneLink, ProcessContext};

pub enum Phone {}

pub enum Backbone {}

impl Phone {
    pub fn create(_: PhoneLink) -> Result<Self> {
        bail!("a reference phone needs Linux")
    }

    pub fn without_throttling(self) -> Self {
        self
    }

    pub fn run_command(
        &self,
        _: Command,
        _: impl FnOnce(ProcessContext) -> Result<()> + Send,
    ) -> Result<Execution> {
        match *self {}
    }
}

impl Backbone {
    pub fn start(_: Range<u16>, _: u16) -> Result<Self> {
        bail!("a reference phone needs Linux")
    }

    pub fn run_inside<T>(&self, _: impl FnOnce() -> Result<T>) -> Result<T> {
        match *self {}
    }
}
