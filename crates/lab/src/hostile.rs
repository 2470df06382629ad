//! A driver who skips the client's checks.

use bytes::Bytes;
use ledgerline_committee::{Committee, SigningKey, Upload};
use ledgerline_ledger::{Enrolment, Network, Position};
use ledgerline_messages::saving::{MAX_ROWS, Manifest, Offer, PIECE, TAG_BYTES};
use ledgerline_query::{Format, PRESENT, Trip};
use ledgerline_sharing::dealing::{self, Commitment, Dealing};
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg, Seed};

/// What is wrong with an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cheat {
    /// Nothing.
    None,
    /// The first trip counts twice: every one of its ones is a two.
    NonBits,
    /// The last row is padding, and has a bit set.
    DirtyPadding,
    /// The logbook is in two cities.
    SecondCity,
    /// The logbook is in the header's last place, which has no name yet.
    SparePlace,
    /// So it is, and its manifest says that every place has a name.
    InventedCity,
    /// The first so many seats get shares that are off the polynomial, under a commitment that lists their hashes.
    InconsistentShares(usize),
    /// Every seat gets the same seed. That is a sharing of junk, which costs the driver nothing to send.
    OneSeed,
    /// It is signed by a key other than its driver's.
    Forged,
    /// The driver has enrolled itself.
    SelfEnrolled,
    /// It shares one element fewer than its manifest says.
    Short,
    /// Its manifest asks for more memory than any upload may have.
    Oversized,
    /// Its manifest promises so many rows, and only the first piece ever comes.
    Unfinished(usize),
}

/// An enrolled driver with one logbook's worth of trips.
pub struct Hostile<'a> {
    /// The network.
    pub network: &'a Network,
    /// What a trip is.
    pub format: &'a Format,
    /// The driver's committee.
    pub committee: &'a Committee,
    /// Its key.
    pub key: &'a SigningKey,
    /// The cooperative's word for it.
    pub enrolment: Enrolment,
}

impl Hostile<'_> {
    /// The driver's first upload: for each piece, what each seat is to be offered.
    pub fn upload(&self, trips: &[Trip], cheat: Cheat) -> Vec<Vec<Offer>> {
        let (format, mut coins) = (self.format, Prg::new(&Seed::fresh()));
        let (values, rows) = encode(format, trips, cheat);
        let (schema, tags) = (format.schema(), Bytes::from(vec![0; rows * TAG_BYTES]));
        let mut manifest = Manifest {
            driver: self.key.public(),
            sequence: 0,
            previous: Digest::default(),
            nonce: coins.bytes(),
            cities: if cheat == Cheat::InventedCity { schema.places() } else { schema.cities().len() } as u32,
            names: Manifest::hash_names(schema.cities()),
            runs: vec![rows as u32],
            tags: Manifest::hash_tags(&tags),
            has_short_pieces: false,
        };
        let pieces = manifest.pieces(format).take(if let Cheat::Unfinished(_) = cheat { 1 } else { usize::MAX });
        if cheat == Cheat::Oversized {
            manifest.runs = vec![2 * MAX_ROWS as u32];
        }
        let enrolment = match cheat {
            Cheat::SelfEnrolled => Enrolment::new(self.network, self.key, self.key.public()),
            _ => self.enrolment,
        };
        let offers = |(piece, elements): (u32, std::ops::Range<usize>)| {
            let values = &values[elements][usize::from(cheat == Cheat::Short)..];
            let (dealing, parcels) = self.deal(&manifest, piece, values, cheat, &mut coins);
            let (manifest, tags) = (manifest.clone(), if piece == 0 { tags.clone() } else { Bytes::new() });
            let blank =
                Offer { enrolment, manifest, piece, tags, dealing, parcel: Bytes::new(), seen: Position(u64::MAX) };
            parcels.into_iter().map(|parcel| Offer { parcel, ..blank.clone() }).collect()
        };
        (0..).zip(pieces).map(offers).collect()
    }

    fn deal(
        &self,
        manifest: &Manifest,
        piece: u32,
        values: &[Fp],
        cheat: Cheat,
        coins: &mut Prg,
    ) -> (Upload, Vec<Bytes>) {
        let (network, committee, label) = (self.network.id(), self.committee, manifest.of_piece(piece));
        let context = Upload::context(&network, committee, &manifest.driver, &label);
        let after = Upload::seeded_after(committee, &label);
        let Dealing { mut commitment, mut parcels } = Dealing::new(&context, committee.n(), after, values, coins);
        if let Cheat::InconsistentShares(seats) = cheat {
            let other = Dealing::new(&context, committee.n(), after, values, coins);
            parcels[..seats].clone_from_slice(&other.parcels[..seats]);
            commitment.hashes[..seats].copy_from_slice(&other.commitment.hashes[..seats]);
        }
        if cheat == Cheat::OneSeed {
            let seeded = parcels.iter().min_by_key(|parcel| parcel.len()).expect("there are seats").clone();
            let relabel = |seat| [&dealing::label(&context, seat).0, &seeded[32..]].concat().into();
            parcels = (0..committee.n()).map(relabel).collect();
            commitment = constant_sharing(commitment, &parcels);
        }
        let signer = if cheat == Cheat::Forged { &SigningKey::new(&coins.seed()) } else { self.key };
        let signed = Upload { driver: manifest.driver, ..Upload::sign(&network, committee, signer, label, commitment) };
        let encrypt = |(seat, parcel): (usize, &Bytes)| {
            let key = committee.members[seat].epoch_key;
            key.encrypt(&dealing::label(&context, seat), parcel, &coins.seed()).unwrap_or_default().into()
        };
        (signed, parcels.iter().enumerate().map(encrypt).collect())
    }
}

/// The commitment under which parcels that all end in one seed pass their check.
fn constant_sharing(mut commitment: Commitment, parcels: &[Bytes]) -> Commitment {
    commitment.hashes = parcels.iter().map(|parcel| dealing::hash(parcel)).collect();
    let mut stream = Prg::new(&Seed(*parcels[0].last_chunk().expect("it has a seed")));
    let print = commitment.fingerprint().of(&stream.elements(commitment.len as usize));
    commitment.check.fill(Ext::ZERO);
    commitment.check[0] = print + stream.ext();
    commitment
}

/// The upload's vector, and how many rows it has.
fn encode(format: &Format, trips: &[Trip], cheat: Cheat) -> (Vec<Fp>, usize) {
    let mut header = format.encode_header(&trips[0].city).expect("the trips are valid");
    let (mut rows, width) = (format.encode_run(trips).expect("the trips are valid"), format.trips().upload_width());
    let count = rows.len() / width;
    match cheat {
        Cheat::NonBits => rows[..width].iter_mut().for_each(|bit| *bit += *bit),
        Cheat::DirtyPadding => {
            assert_eq!(rows[(count - 1) * width + PRESENT], Fp::ZERO, "the last row is not padding");
            rows[count * width - 1] = Fp::ONE;
        }
        Cheat::SecondCity => *header.iter_mut().find(|bit| **bit == Fp::ZERO).expect("there is one city") = Fp::ONE,
        Cheat::SparePlace | Cheat::InventedCity => {
            let last = header.len() - 1;
            header[PRESENT + 1..].fill(Fp::ZERO);
            header[last] = Fp::ONE;
        }
        Cheat::Unfinished(promised) => {
            rows.resize(PIECE, Fp::ZERO);
            return ([header, rows].concat(), promised);
        }
        _ => {}
    }
    ([header, rows].concat(), count)
}
