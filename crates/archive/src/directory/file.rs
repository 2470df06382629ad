//! A directory's bytes: an index, which has each page's hash, first pseudonym and length; the pages; and the catalogue.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Tree;
use ledgerline_ledger::archive::Page;
use ledgerline_sharing::Digest;

use super::{Catalogued, Directory, DirectoryRoot, Proof};

/// How many drivers a page has, at most.
const PAGE: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Line {
    leaf: Digest,
    from: PublicKey,
    len: u32,
}

fn plant(lines: &[Line]) -> Tree {
    let mut tree = Tree::default();
    lines.iter().for_each(|line| tree.push(line.leaf));
    tree
}

impl Directory {
    /// Its root and its bytes.
    pub fn encode(&self) -> (DirectoryRoot, Vec<u8>) {
        let mut bounds = Vec::from_iter(self.drivers.keys().copied().step_by(PAGE).skip(1));
        bounds.insert(0, PublicKey([0; 32]));
        let (mut lines, mut body, mut accounts) = (Vec::new(), Vec::new(), self.drivers.iter());
        for (index, &from) in bounds.iter().enumerate() {
            let accounts = accounts.by_ref().take(PAGE).map(|(driver, account)| (*driver, account.clone())).collect();
            let page = encode(&Page { from, until: bounds.get(index + 1).copied(), accounts });
            lines.push(Line { leaf: Page::leaf(&page), from, len: page.len() as u32 });
            body.extend(page);
        }
        let pages = plant(&lines).accumulator(lines.len() as u64).expect("it has that size");
        (DirectoryRoot::new(pages, &self.catalogue), [encode(&lines), body, encode(&self.catalogue)].concat())
    }

    /// The catalogue in the bytes of a directory whose root is not known.
    pub fn catalogue_in(mut bytes: &[u8]) -> Option<Vec<Catalogued>> {
        let pages: usize = Vec::<Line>::deserialize(&mut bytes).ok()?.iter().map(|line| line.len as usize).sum();
        borsh::from_slice(bytes.get(pages..)?).ok()
    }

    /// Reads one, if these are the very bytes of the directory with this root.
    pub fn decode(root: &DirectoryRoot, bytes: &[u8]) -> Option<Self> {
        let mut drivers = BTreeMap::new();
        let catalogue = Self::read_through(root, bytes, |page| drivers.extend(page.accounts))?;
        Some(Self { catalogue, drivers })
    }

    /// Whether they are. That takes little memory.
    pub fn check(root: &DirectoryRoot, bytes: &[u8]) -> bool {
        Self::read_through(root, bytes, drop).is_some()
    }

    fn read_through(root: &DirectoryRoot, bytes: &[u8], mut take: impl FnMut(Page)) -> Option<Vec<Catalogued>> {
        let index = DirectoryIndex::decode(root, bytes.get(..DirectoryIndex::len(root))?)?;
        for number in 0..index.pages() {
            take(index.page(number, bytes.get(index.place(number))?)?);
        }
        index.catalogue(bytes.get(index.catalogue_at()..)?)
    }
}

fn encode(part: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(part).expect("a vector accepts every write")
}

/// Says where the parts of a directory lie in its bytes, and checks them. It takes seven bytes of memory for each driver.
pub struct DirectoryIndex {
    root: DirectoryRoot,
    tree: Tree,
    froms: Vec<PublicKey>,
    /// Where each page begins, and then the catalogue.
    starts: Vec<usize>,
}

impl DirectoryIndex {
    /// How many of a directory's first bytes it is.
    pub fn len(root: &DirectoryRoot) -> usize {
        (root.pages.count() as usize).saturating_mul(size_of::<Line>()).saturating_add(size_of::<u32>())
    }

    /// Reads those. Here and below, `None` means that the bytes are not of the directory with this root.
    pub fn decode(root: &DirectoryRoot, bytes: &[u8]) -> Option<Self> {
        let lines: Vec<Line> = borsh::from_slice(bytes).ok().filter(|_| root.format == DirectoryRoot::FORMAT)?;
        let (tree, mut starts) = (plant(&lines), vec![bytes.len()]);
        lines.iter().for_each(|line| starts.push(starts[starts.len() - 1] + line.len as usize));
        let (froms, is_its) = (lines.iter().map(|it| it.from).collect(), tree.accumulator(tree.count())? == root.pages);
        is_its.then(|| Self { root: root.clone(), tree, froms, starts })
    }

    /// The directory's root.
    pub fn root(&self) -> &DirectoryRoot {
        &self.root
    }

    /// The number of the page that has a driver, if any has.
    pub fn page_of(&self, driver: &PublicKey) -> usize {
        self.froms.partition_point(|from| from <= driver).saturating_sub(1)
    }

    /// Where a page lies.
    pub fn place(&self, page: usize) -> Range<usize> {
        self.starts[page]..self.starts[page + 1]
    }

    /// How many pages there are.
    pub fn pages(&self) -> usize {
        self.froms.len()
    }

    /// Reads one.
    pub fn page(&self, number: usize, bytes: &[u8]) -> Option<Page> {
        (self.tree.leaf(number as u64) == Some(Page::leaf(bytes))).then_some(())?;
        borsh::from_slice::<Page>(bytes).ok().filter(|page| page.from == self.froms[number])
    }

    /// The proof of a page, given its bytes.
    pub fn proof(&self, number: usize, page: Vec<u8>) -> Option<Proof> {
        let index = Some(number as u64).filter(|&index| self.tree.leaf(index) == Some(Page::leaf(&page)))?;
        Some(Proof { index, page, path: self.tree.path(index, self.tree.count())? })
    }

    /// Where the catalogue begins. It ends with the directory.
    pub fn catalogue_at(&self) -> usize {
        self.starts[self.froms.len()]
    }

    /// Reads that.
    pub fn catalogue(&self, bytes: &[u8]) -> Option<Vec<Catalogued>> {
        borsh::from_slice::<Vec<_>>(bytes).ok().filter(|objects| self.root.has_catalogue(objects))
    }
}
