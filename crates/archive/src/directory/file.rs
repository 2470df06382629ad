//! A directory's bytes: an index, which has each page's hash, first pseudonym and length; the pages; and the catalogue.
//!
//! Once it has an object of rules 5, the pages are followed by an *annex* to each, with its drivers' [`Whereabouts`]. Those are leaves of
//! the same tree, under another hash. So the log and devices, which read only pages, need not know of them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Tree;
use ledgerline_ledger::archive::Page;
use ledgerline_sharing::Digest;

use super::{Catalogued, Directory, DirectoryRoot, Located, Proof, Whereabouts};

/// How many drivers a page has, at most.
const PAGE: usize = 16;
const LOWEST: PublicKey = PublicKey([0; 32]);

#[derive(BorshSerialize, BorshDeserialize)]
struct Line {
    leaf: Digest,
    from: PublicKey,
    len: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Annex {
    /// The same in all.
    unindexed: u32,
    /// For each of that page's accounts in turn.
    whereabouts: Vec<Whereabouts>,
}

impl Annex {
    fn leaf(bytes: &[u8]) -> Digest {
        Digest::of("annex to a page of a key table's directory", bytes)
    }
}

/// The annexes begin with the lowest pseudonym again.
fn count_pages(lines: &[Line]) -> usize {
    lines.iter().skip(1).position(|line| line.from == LOWEST).map_or(lines.len(), |at| at + 1)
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
        bounds.insert(0, LOWEST);
        let (mut lines, mut body, mut accounts) = (Vec::new(), Vec::new(), self.drivers.iter());
        for (index, &from) in bounds.iter().enumerate() {
            let accounts = accounts.by_ref().take(PAGE).map(|(driver, account)| (*driver, account.clone())).collect();
            let page = encode(&Page { from, until: bounds.get(index + 1).copied(), accounts });
            lines.push(Line { leaf: Page::leaf(&page), from, len: page.len() as u32 });
            body.extend(page);
        }
        let mut whereabouts = self.drivers.keys().map(|it| self.whereabouts.get(it).cloned().unwrap_or_default());
        for &from in bounds.iter().filter(|_| self.unindexed < self.catalogue.len()) {
            let whereabouts = whereabouts.by_ref().take(PAGE).collect();
            let annex = encode(&Annex { unindexed: self.unindexed as u32, whereabouts });
            lines.push(Line { leaf: Annex::leaf(&annex), from, len: annex.len() as u32 });
            body.extend(annex);
        }
        let pages = plant(&lines).accumulator(lines.len() as u64).expect("it has that size");
        (DirectoryRoot::new(pages, &self.catalogue), [encode(&lines), body, encode(&self.catalogue)].concat())
    }

    /// The catalogue in the bytes of a directory whose root is not known, and how many of its objects are [unindexed](Self::with_unindexed).
    pub fn catalogue_in(mut bytes: &[u8]) -> Option<(Vec<Catalogued>, usize)> {
        let lines = Vec::<Line>::deserialize(&mut bytes).ok()?;
        let after = |lines: &[Line]| bytes.get(lines.iter().map(|line| line.len as usize).sum::<usize>()..);
        let (catalogue, pages) = (borsh::from_slice::<Vec<_>>(after(&lines)?).ok()?, count_pages(&lines));
        let unindexed = match pages < lines.len() {
            true => Annex::deserialize(&mut after(&lines[..pages])?).ok()?.unindexed as usize,
            false => catalogue.len(),
        };
        Some((catalogue, unindexed))
    }

    /// Reads one, if these are the very bytes of the directory with this root.
    pub fn decode(root: &DirectoryRoot, bytes: &[u8]) -> Option<Self> {
        let mut directory = Self::with_unindexed(root.catalogue.count() as usize);
        directory.catalogue = Self::read_through(root, bytes, |page, annex| {
            if let Some(Annex { unindexed, whereabouts }) = annex {
                let known = page.accounts.keys().copied().zip(whereabouts);
                directory.whereabouts.extend(known.filter(|(_, it)| *it != Whereabouts::default()));
                directory.unindexed = unindexed as usize;
            }
            directory.drivers.extend(page.accounts);
        })?;
        Some(directory)
    }

    /// Whether they are. That takes little memory.
    pub fn check(root: &DirectoryRoot, bytes: &[u8]) -> bool {
        Self::read_through(root, bytes, |_, _| ()).is_some()
    }

    fn read_through(
        root: &DirectoryRoot,
        bytes: &[u8],
        mut take: impl FnMut(Page, Option<Annex>),
    ) -> Option<Vec<Catalogued>> {
        let index = DirectoryIndex::decode(root, bytes.get(..DirectoryIndex::len(root))?)?;
        for number in 0..index.pages() {
            let annex = match index.annex_place(number) {
                Some(place) => Some(index.annex(number, bytes.get(place)?)?),
                None => None,
            };
            take(index.page(number, bytes.get(index.place(number))?)?, annex);
        }
        index.catalogue(bytes.get(index.catalogue_at()..)?)
    }
}

fn encode(part: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(part).expect("a vector accepts every write")
}

/// Says where the parts of a directory lie in its bytes, and checks them. It takes 12 bytes of memory for each driver.
pub struct DirectoryIndex {
    root: DirectoryRoot,
    tree: Tree,
    froms: Vec<PublicKey>,
    /// Where each page begins, each annex, and then the catalogue.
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
        let (pages, annexes) = lines.split_at(count_pages(&lines));
        let froms = Vec::from_iter(pages.iter().map(|it| it.from));
        let is_its = tree.accumulator(tree.count())? == root.pages
            && (annexes.is_empty() || annexes.iter().map(|it| &it.from).eq(&froms));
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

    /// Where a page's annex lies, if it has one.
    pub fn annex_place(&self, page: usize) -> Option<Range<usize>> {
        (self.tree.count() > self.pages() as u64).then(|| self.place(self.pages() + page))
    }

    fn annex(&self, page: usize, bytes: &[u8]) -> Option<Annex> {
        (self.tree.leaf((self.pages() + page) as u64) == Some(Annex::leaf(bytes))).then_some(())?;
        borsh::from_slice(bytes).ok()
    }

    /// Which objects have a driver, given the bytes of its page and of that one's annex.
    pub fn locate(&self, driver: &PublicKey, page: &[u8], annex: &[u8]) -> Option<Located> {
        let number = self.page_of(driver);
        let (page, Annex { unindexed, whereabouts }) = (self.page(number, page)?, self.annex(number, annex)?);
        let own = page.accounts.keys().zip(whereabouts).find(|it| it.0 == driver);
        Some(Located { unindexed: unindexed as usize, whereabouts: own.map(|it| it.1).unwrap_or_default() })
    }

    /// The proof of a page, given its bytes.
    pub fn proof(&self, number: usize, page: Vec<u8>) -> Option<Proof> {
        let index = Some(number as u64).filter(|&index| self.tree.leaf(index) == Some(Page::leaf(&page)))?;
        Some(Proof { index, page, path: self.tree.path(index, self.tree.count())? })
    }

    /// Where the catalogue begins. It ends with the directory.
    pub fn catalogue_at(&self) -> usize {
        self.starts[self.starts.len() - 1]
    }

    /// Reads that.
    pub fn catalogue(&self, bytes: &[u8]) -> Option<Vec<Catalogued>> {
        borsh::from_slice::<Vec<_>>(bytes).ok().filter(|objects| self.root.has_catalogue(objects))
    }
}
