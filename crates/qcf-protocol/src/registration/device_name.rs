//! The name that a device gives itself in its notice.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

pub const MAX_DEVICE_NAME_SIZE: usize = 48;

/// At most 48 bytes of text without control characters. The default is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct DeviceName(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeviceNameError {
    #[error("the device name has {size} bytes, and the limit is {MAX_DEVICE_NAME_SIZE}")]
    TooLong { size: usize },
    #[error("the device name has the control character {0:?}")]
    ControlCharacter(char),
}

impl DeviceName {
    /// Drops the whitespace around `text`.
    pub fn parse(text: &str) -> Result<Self, DeviceNameError> {
        let text = text.trim();
        match text.chars().find(|character| character.is_control()) {
            _ if text.len() > MAX_DEVICE_NAME_SIZE => {
                Err(DeviceNameError::TooLong { size: text.len() })
            }
            Some(character) => Err(DeviceNameError::ControlCharacter(character)),
            None => Ok(Self(text.to_owned())),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl BorshDeserialize for DeviceName {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        let name = Self::parse(&text).ok().filter(|name| name.0 == text);
        name.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "invalid device name"))
    }
}
