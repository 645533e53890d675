//! Hides which rows an encrypted profile has.
//!
//! Each row of the file shows its table and its size. An encrypted profile therefore keeps all rows
//! but the downloaded ones inside two padded rows, which every such profile has from its creation.

use std::cell::{Cell, OnceCell, RefCell};

use borsh::{BorshDeserialize, BorshSerialize};
use hashlink::LinkedHashMap;
use rusqlite::{Connection, OptionalExtension, params};

use super::{
    StorageResult,
    cipher::Cipher,
    database::{PUT_STATEMENT, describe_damage, encode},
};

const VAULT_TABLE: &str = "vault";
/// A vault is padded to a power of two, and to this at least, which holds about 25 sent requests.
const MIN_VAULT_SIZE: usize = 64 * 1024;

/// A fetch rewrites only `State`, which stays small.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum VaultName {
    State,
    Sent,
}

/// The table and the sealed value of each row by its index, in the order of first insertion.
pub(super) type VaultRows = LinkedHashMap<[u8; 32], (String, Vec<u8>)>;

/// The vaults of one transaction. Each is read at its first use.
pub(super) struct Vaults<'a> {
    cipher: &'a Cipher,
    vaults: [Vault; 2],
}

struct Vault {
    name: VaultName,
    rows: OnceCell<RefCell<VaultRows>>,
    is_changed: Cell<bool>,
}

impl<'a> Vaults<'a> {
    pub fn new(cipher: &'a Cipher) -> Self {
        let create_vault =
            |name| Vault { name, rows: OnceCell::new(), is_changed: Cell::new(false) };
        Self { cipher, vaults: [VaultName::State, VaultName::Sent].map(create_vault) }
    }

    /// Returns empty vaults that the file does not have yet.
    pub fn create_empty(cipher: &'a Cipher) -> Self {
        let created = Self::new(cipher);
        for vault in &created.vaults {
            vault.rows.get_or_init(RefCell::default);
            vault.is_changed.set(cipher.is_encrypted());
        }
        created
    }

    /// Returns the rows of the vault that holds `table`, or `None` if the table has rows of the file.
    pub fn get_rows(
        &self,
        connection: &Connection,
        table: &str,
    ) -> StorageResult<Option<&RefCell<VaultRows>>> {
        self.find_vault(table).map(|vault| self.load_rows(connection, vault)).transpose()
    }

    pub fn mark_changed(&self, table: &str) {
        self.find_vault(table).iter().for_each(|vault| vault.is_changed.set(true));
    }

    pub fn write_changes(&self, connection: &Connection) -> StorageResult<()> {
        for vault in self.vaults.iter().filter(|vault| vault.is_changed.get()) {
            let rows = self.load_rows(connection, vault)?.borrow();
            let mut plaintext = encode(&(vault.name, Vec::from_iter(rows.iter())));
            let padded_size = plaintext.len().next_power_of_two().max(MIN_VAULT_SIZE);
            plaintext.resize(padded_size, 0);
            let sealed = self.cipher.seal(VAULT_TABLE, &plaintext);
            connection
                .execute(PUT_STATEMENT, params![VAULT_TABLE, self.get_index(vault), sealed])?;
        }
        Ok(())
    }

    /// Moves the rows of the file that belong in vaults into new ones.
    pub fn pack_rows(connection: &Connection, cipher: &Cipher) -> StorageResult<()> {
        let vaults = Vaults::create_empty(cipher);
        let mut select_tables = connection.prepare("SELECT DISTINCT kind FROM entry")?;
        let mut select_rows =
            connection.prepare("SELECT key, value FROM entry WHERE kind = ? ORDER BY id")?;
        let tables: Vec<String> =
            select_tables.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        for table in tables {
            let Some(rows) = vaults.get_rows(connection, &table)? else { continue };
            for row in select_rows.query_map([&table], |row| row.try_into())? {
                let (index, sealed) = row?;
                rows.borrow_mut().insert(index, (table.clone(), sealed));
            }
            connection.execute("DELETE FROM entry WHERE kind = ?", [&table])?;
        }
        vaults.write_changes(connection)
    }

    /// Replaces the vaults with their rows. They cannot be used afterwards.
    pub fn unpack_rows(&self, connection: &Connection) -> StorageResult<()> {
        for vault in self.vaults.iter().filter(|_| self.cipher.is_encrypted()) {
            for (index, (table, sealed)) in self.load_rows(connection, vault)?.take() {
                connection.prepare_cached(PUT_STATEMENT)?.execute(params![table, index, sealed])?;
            }
        }
        connection.execute("DELETE FROM entry WHERE kind = ?", [VAULT_TABLE])?;
        Ok(())
    }

    fn find_vault(&self, table: &str) -> Option<&Vault> {
        let name = select_vault(table).filter(|_| self.cipher.is_encrypted())?;
        Some(&self.vaults[name as usize])
    }

    fn load_rows<'v>(
        &self,
        connection: &Connection,
        vault: &'v Vault,
    ) -> StorageResult<&'v RefCell<VaultRows>> {
        if let Some(rows) = vault.rows.get() {
            return Ok(rows);
        }
        let mut select = connection.prepare_cached("SELECT value FROM entry WHERE key = ?")?;
        let sealed: Option<Vec<u8>> =
            select.query_row([self.get_index(vault)], |row| row.get(0)).optional()?;
        let plaintext = sealed.and_then(|sealed| self.cipher.open(VAULT_TABLE, &sealed));
        let (_, rows) = plaintext
            .and_then(|bytes| <(VaultName, Vec<_>)>::deserialize(&mut bytes.as_slice()).ok())
            .filter(|(name, _)| *name == vault.name)
            .ok_or_else(|| describe_damage(VAULT_TABLE))?;
        Ok(vault.rows.get_or_init(|| RefCell::new(rows.into_iter().collect())))
    }

    fn get_index(&self, vault: &Vault) -> [u8; 32] {
        self.cipher.derive_index(VAULT_TABLE, &[vault.name as u8])
    }
}

/// Part of the stored format.
fn select_vault(table: &str) -> Option<VaultName> {
    match table {
        "inbox" | "read_mark" | "unreported" | "spool" => None,
        "outbox" | "draft" | "sent_draft" | "expired_draft" | "latest_record"
        | "draft_tombstone" | "sent_request" | "restored_request" => Some(VaultName::Sent),
        _ => Some(VaultName::State),
    }
}
