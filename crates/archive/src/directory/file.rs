//! A directory on disk: an index, which has each page's hash and length, and then the pages.

use std::ops::Range;

use borsh::BorshDeserialize;
use ledgerline_committee::PublicKey;
use ledgerline_disk::{File, Result};
use ledgerline_ledger::Tree;
use ledgerline_sharing::Digest;

use super::{Catalogued, Directory, DirectoryRoot, Page, Proof, leaf};

type Index = Vec<(Digest, u32)>;

impl Directory {
    /// Its root, and the bytes of its [file](DirectoryFile).
    pub fn encode(&self) -> (DirectoryRoot, Vec<u8>) {
        let pages = self.pages();
        let index = Index::from_iter(pages.iter().map(|page| (leaf(page), page.len() as u32)));
        let mut bytes = borsh::to_vec(&index).expect("a vector accepts every write");
        pages.into_iter().for_each(|page| bytes.extend(page));
        (plant(&index).1, bytes)
    }
}

fn plant(index: &Index) -> (Tree, DirectoryRoot) {
    let mut tree = Tree::default();
    index.iter().for_each(|&(leaf, _)| tree.push(leaf));
    let root = DirectoryRoot(tree.accumulator(tree.count()).expect("it has that size"));
    (tree, root)
}

/// An open directory. It holds five bytes of memory for each driver, and checks each page as it reads it. Every call blocks.
pub struct DirectoryFile {
    file: File,
    root: DirectoryRoot,
    tree: Tree,
    pages: Vec<Range<u64>>,
}

impl DirectoryFile {
    /// Reads a file's index. Returns `None` if the file is damaged, or is not of the directory with this root.
    pub fn open(file: File, root: &DirectoryRoot) -> Result<Option<Self>> {
        let (length, prefix) = (file.length()?, size_of::<u32>() as u64);
        let mut end = root.0.count().saturating_mul(size_of::<(Digest, u32)>() as u64).saturating_add(prefix);
        let mut bytes = vec![0; end.min(length) as usize];
        let index = file.read_at(0, &mut bytes)?.then(|| borsh::from_slice::<Index>(&bytes).ok()).flatten();
        let Some(index) = index else { return Ok(None) };
        let mut place = |len: u32| {
            end += u64::from(len);
            end - u64::from(len)..end
        };
        let (pages, (tree, found)) = (index.iter().map(|&(_, len)| place(len)).collect(), plant(&index));
        Ok((found == *root && end == length).then_some(Self { file, root: found, tree, pages }))
    }

    /// What proves a driver's [account](Proof::account). Here and below, `None` means that the file is damaged.
    pub fn proof(&self, driver: &PublicKey) -> Result<Option<Proof>> {
        self.page(self.root.page_of(driver))
    }

    /// The catalogue.
    pub fn catalogue(&self) -> Result<Option<Vec<Catalogued>>> {
        self.decode(self.root.catalogue_page())
    }

    /// All of it.
    pub fn read(&self) -> Result<Option<Directory>> {
        let pages = (0..self.root.catalogue_page()).map(|index| self.decode(index));
        let (pages, catalogue) = (pages.collect::<Result<Option<Vec<Page>>>>()?, self.catalogue()?);
        let drivers = pages.map(|pages| pages.into_iter().flatten().collect());
        Ok(catalogue.zip(drivers).map(|(catalogue, drivers)| Directory { catalogue, drivers }))
    }

    fn decode<T: BorshDeserialize>(&self, index: u64) -> Result<Option<T>> {
        Ok(self.page(index)?.and_then(|proof| borsh::from_slice(&proof.page).ok()))
    }

    fn page(&self, index: u64) -> Result<Option<Proof>> {
        let Some(place) = self.pages.get(index as usize) else { return Ok(None) };
        let mut page = vec![0; (place.end - place.start) as usize];
        let is_sound = self.file.read_at(place.start, &mut page)? && self.tree.leaf(index) == Some(leaf(&page));
        Ok(self.tree.path(index, self.tree.count()).filter(|_| is_sound).map(|path| Proof { page, path }))
    }
}
