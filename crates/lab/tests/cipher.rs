//! The archive's cipher on shares gives what Plonky3's permutation gives in the clear, whatever t liars do.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use ledgerline_archive::Listing;
use ledgerline_archive::cipher::{self, Ciphertext, ErasedKey, KEY, Keys, Nonce, Upload, WrongKeys, clear};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Place, PublicKey};
use ledgerline_lab::liar::{Attack, Liar, LyingTap};
use ledgerline_lab::sim::{Cast, Script, Sim, Step, TIMEOUT, calmly};
use ledgerline_ledger::Position;
use ledgerline_messages::saving::{Filing, Manifest, Papers};
use ledgerline_sharing::{Digest, Field, Fp, Prg, Seed, Shares};

const SEED: Seed = Seed([7; 32]);

/// Three drivers' uploads under one object key.
#[derive(Clone)]
struct Plain {
    drivers: [[Fp; KEY]; 3],
    object: [Fp; KEY],
    uploads: Vec<Upload>,
    rows: Vec<Fp>,
}

/// What one member holds of them.
#[derive(Clone)]
struct Held {
    keys: Keys,
    uploads: Vec<Upload>,
    rows: Shares,
    ciphertexts: Vec<Ciphertext>,
}

impl Plain {
    /// The uploads end inside a block and at its end, and two have one key and one sequence number.
    fn new() -> Self {
        Self::of(&[(0, 0, 4), (1, 0, 8), (1, 1, 20), (2, u64::from(u32::MAX), 1), (0, 0, 4), (2, 5, 0)])
    }

    fn of(uploads: &[(usize, u64, usize)]) -> Self {
        let mut coins = Prg::new(&SEED);
        let uploads =
            Vec::from_iter(uploads.iter().map(|&(keys, sequence, len)| Upload { keys, sequence, skip: 0, len }));
        let rows = coins.elements(uploads.iter().map(|it| it.len).sum());
        let mut key = || std::array::from_fn(|_| coins.element());
        Self { drivers: [key(), key(), key()], object: key(), uploads, rows }
    }

    fn share(&self, cast: &Cast, ciphertexts: &[Ciphertext]) -> Vec<Held> {
        let secrets = [&self.object[..], self.drivers.as_flattened(), &self.rows].concat();
        let hold = |shares: Shares| {
            let mut keys = Keys::default();
            shares[KEY..4 * KEY].chunks(KEY).for_each(|driver| _ = keys.push(driver, &shares[..KEY]));
            let (uploads, ciphertexts) = (self.uploads.clone(), ciphertexts.to_vec());
            Held { keys, uploads, rows: shares[4 * KEY..].into(), ciphertexts }
        };
        cast.share(&secrets, &mut Prg::new(&SEED.derive(&self.object))).into_iter().map(hold).collect()
    }

    fn encrypt(&self, nonces: impl IntoIterator<Item = Nonce>) -> Vec<Ciphertext> {
        let mut rest = &self.rows[..];
        let encrypt = |(it, nonce): (&Upload, _)| {
            clear::encrypt(self.drivers[it.keys], self.object, nonce, it.sequence, rest.split_off(..it.len).unwrap())
        };
        self.uploads.iter().zip(nonces).map(encrypt).collect()
    }

    fn archived(&self) -> Vec<Ciphertext> {
        self.encrypt(nonces(&self.uploads))
    }

    fn assert_encrypted_as(&self, ciphertexts: &[Ciphertext]) {
        assert_eq!(ciphertexts, self.archived());
    }
}

fn nonces(uploads: &[Upload]) -> Vec<Nonce> {
    (0..uploads.len()).map(|number| Nonce::of(&number)).collect()
}

const TRY_TO_ENCRYPT: Step<Held, Result<Vec<Ciphertext>, ErasedKey>> =
    |it, cx| Box::pin(async { cipher::encrypt(cx, &it.keys, (&it.uploads, &nonces(&it.uploads)), &it.rows).await });
const ENCRYPT: Step<Held, Vec<Ciphertext>> = |it, cx| Box::pin(async { Ok(TRY_TO_ENCRYPT(it, cx).await?.unwrap()) });
const RESTORE: Step<Held, Result<Shares, WrongKeys>> =
    |it, cx| Box::pin(cipher::restore(cx, &it.keys, &it.uploads, &it.ciphertexts));

fn simulate<O: Send + 'static>(cast: &Cast, seed: u8, held: Vec<Held>, run: Step<Held, O>) -> Sim<Script<Held, O>> {
    Sim::new(cast.clone(), &Seed([seed; 32]), move |place| Script::new(held[place].clone(), run))
}

/// The liars: t of the crew of the task's first attempt, after its coordinator.
fn first_crew(cast: &Cast) -> Vec<Place> {
    let members = calmly(cast, vec![(); cast.keys.len()], |_, cx| Box::pin(async { Ok(cx.members()) })).remove(0);
    members[1..=cast.task.committee.t()].to_vec()
}

fn corrupt<O: Send + 'static>(sim: &mut Sim<Script<Held, O>>, attacks: &[Attack], one_in: u64) -> Vec<Arc<Liar>> {
    let (cast, liars) = (sim.cast.clone(), first_crew(&sim.cast));
    let corrupt = |(&place, &attack): (&Place, &Attack)| {
        let liar = Liar::new(attack, one_in, SEED.derive(&place));
        sim.set_conduct(place, liar.clone());
        let keys = cast.keys[place].clone();
        sim.set_tap(place, LyingTap::new(liar.clone(), cast.task.clone(), place, keys, liars.clone()));
        liar
    };
    liars.iter().zip(attacks.iter().cycle()).map(corrupt).collect()
}

/// Runs until all the honest have a result. Returns those, and who was named.
fn finish<O: Send + Clone + 'static>(sim: &mut Sim<Script<Held, O>>) -> (Vec<(Place, O)>, BTreeSet<Place>) {
    let liars = first_crew(&sim.cast);
    let honest = Vec::from_iter(sim.cast.members().into_iter().filter(|place| !liars.contains(place)));
    assert!(sim.finish(&honest, TIMEOUT * 2000));
    let named = BTreeSet::from_iter(sim.record.verdicts.iter().map(|(_, verdict)| verdict.culprit));
    assert!(named.iter().all(|place| liars.contains(place)), "an honest member was named");
    let name = sim.record.results[honest[0]][0].0;
    let result = |&place: &Place| Some((place, sim.record.results[place].iter().find(|it| it.0 == name)?.1.clone()));
    (honest.iter().filter_map(result).collect(), named)
}

fn rows(cast: &Cast, restored: impl IntoIterator<Item = (Place, Result<Shares, WrongKeys>)>) -> Vec<Fp> {
    cast.reconstruct(&Vec::from_iter(restored.into_iter().map(|(place, rows)| (place, rows.unwrap())))).unwrap()
}

#[test]
fn a_committee_encrypts_as_the_cipher_in_the_clear_does_and_restores_the_rows() {
    let plain = Plain::new();
    for n in [4, 7] {
        let cast = Cast::new(n, &SEED);
        let made = calmly(&cast, plain.share(&cast, &[]), ENCRYPT);
        assert!(made.iter().all(|it| *it == made[0]));
        plain.assert_encrypted_as(&made[0]);
        let restored = calmly(&cast, plain.share(&cast, &made[0]), RESTORE);
        assert_eq!(rows(&cast, restored.into_iter().enumerate()), plain.rows);
    }
}

#[test]
fn so_does_a_batch_that_goes_through_kings_and_is_proved_on_the_way() {
    let plain = Plain::of(&Vec::from_iter((0..400).map(|it| (it % 3, it as u64, it % 57))));
    let cast = Cast::new(4, &SEED);
    let mut sim = simulate(&cast, 0, plain.share(&cast, &[]), ENCRYPT);
    let steps = Arc::<Steps>::default();
    sim.set_conduct(0, steps.clone());
    plain.assert_encrypted_as(&finish(&mut sim).0[0].1);
    let count = |purpose| steps.0.lock().unwrap().iter().filter(|at| at.purpose == purpose).count();
    assert!(count(Purpose::Pieces) > 80 && count(Purpose::ProofCheck) > 2);
}

#[test]
fn no_uploads_make_no_ciphertext() {
    let (plain, cast) = (Plain::of(&[]), Cast::new(4, &SEED));
    assert!(calmly(&cast, plain.share(&cast, &[]), ENCRYPT)[0].is_empty());
    assert!(calmly(&cast, plain.share(&cast, &[]), RESTORE)[0].as_ref().unwrap().is_empty());
}

#[test]
fn seven_liars_of_22_change_no_ciphertext() {
    let (plain, cast) = (Plain::new(), Cast::new(22, &SEED));
    let mut sim = simulate(&cast, 0, plain.share(&cast, &[]), ENCRYPT);
    corrupt(&mut sim, &[Attack::WrongProduct, Attack::WrongProof], 1);
    let (made, named) = finish(&mut sim);
    made.iter().for_each(|(_, it)| plain.assert_encrypted_as(it));
    assert_eq!(named.len(), 7);
}

#[test]
fn t_liars_change_neither_ciphertext_nor_restored_rows() {
    use Attack::*;
    let plain = Plain::new();
    let attacks = [(WrongProduct, 40), (WrongProof, 1), (WrongOpening, 1), (LoadedDice, 1), (TwoFaced, 40)];
    for (n, (attack, one_in)) in attacks.map(|it| (4, it)).into_iter().chain([(7, attacks[0])]) {
        let cast = Cast::new(n, &SEED);
        let mut sim = simulate(&cast, 0, plain.share(&cast, &[]), ENCRYPT);
        let liars = corrupt(&mut sim, &[attack], one_in);
        finish(&mut sim).0.iter().for_each(|(_, made)| plain.assert_encrypted_as(made));
        assert!(!liars[0].told().is_empty(), "{attack:?}");

        let mut sim = simulate(&cast, 0, plain.share(&cast, &plain.archived()), RESTORE);
        let liars = corrupt(&mut sim, &[attack], one_in);
        assert_eq!(rows(&cast, finish(&mut sim).0), plain.rows);
        assert!(!liars[0].told().is_empty(), "{attack:?}");
    }
}

/// The steps that a member has finished.
#[derive(Default)]
struct Steps(Mutex<Vec<Moment>>);

impl Conduct for Steps {
    fn heard(&self, at: Moment, _: &[Shares]) {
        self.0.lock().unwrap().push(at);
    }
}

/// What a member has put into openings of values.
#[derive(Default)]
struct Openings(Mutex<Vec<(Digest, usize)>>);

impl Conduct for Openings {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        if at.purpose == Purpose::Values {
            self.0.lock().unwrap().push((at.attempt, values.len()));
        }
    }
}

/// A wrong product would let a liar see the keystream under a related key, or steer it to what it knows.
#[test]
fn an_attempt_with_a_wrong_product_opens_nothing_and_a_sound_one_only_the_ciphertext() {
    let (plain, cast) = (Plain::new(), Cast::new(4, &SEED));
    let mut sim = simulate(&cast, 0, plain.share(&cast, &[]), ENCRYPT);
    let (liars, openings) = (corrupt(&mut sim, &[Attack::WrongProduct], 40), Arc::<Openings>::default());
    sim.set_conduct((first_crew(&cast)[0] + 1) % 4, openings.clone());
    finish(&mut sim);
    // The others are the blinded tests of the keys, which come before any product of the cipher.
    let (of_rows, of_keys): (Vec<_>, Vec<_>) =
        openings.0.lock().unwrap().iter().copied().partition(|it| it.1 > 4 * plain.drivers.len());
    let tested = BTreeSet::from_iter(of_keys.iter().filter(|it| it.1 == 4 * plain.drivers.len()).map(|it| it.0));
    assert_eq!(tested.len(), of_keys.len(), "an attempt tests the keys once, and opens nothing else");
    let [(attempt, len)] = of_rows[..] else { panic!("one opening is all") };
    assert_eq!(len, plain.rows.len() + plain.uploads.len());
    assert!(!liars[0].told().is_empty() && liars[0].told().iter().all(|lie| lie.at.attempt != attempt));
}

/// The rows would rest on the other key alone, or be public, and could not be recalled.
#[test]
fn nothing_is_encrypted_under_an_erased_key() {
    let (plain, cast) = (Plain::new(), Cast::new(4, &SEED));
    let [mut driver, mut object] = [plain.clone(), plain];
    (driver.drivers[1], object.object) = Default::default();
    for erased in [driver, object] {
        assert!(calmly(&cast, erased.share(&cast, &[]), TRY_TO_ENCRYPT).iter().all(|it| *it == Err(ErasedKey)));
    }
}

#[test]
fn no_keystream_is_repeated_between_blocks_uploads_or_nonces() {
    let plain = Plain::new();
    let zeros = Plain { rows: vec![Fp::ZERO; plain.rows.len()], ..plain.clone() };
    let made = [zeros.archived(), zeros.encrypt((100..).map(|number| Nonce::of(&number)))].concat();
    let pads =
        Vec::from_iter(made.iter().flat_map(|it| it.elements.iter().chain([&it.key_check])).map(|it| it.value()));
    assert_eq!(BTreeSet::from_iter(&pads).len(), 2 * (plain.rows.len() + plain.uploads.len()));
}

#[test]
fn an_erased_or_wrong_key_is_refused_and_gives_no_rows() {
    let (plain, cast) = (Plain::new(), Cast::new(4, &SEED));
    let refusal = |change: fn(&mut Plain)| {
        let mut wrong = plain.clone();
        change(&mut wrong);
        let mut sim = simulate(&cast, 0, wrong.share(&cast, &plain.archived()), RESTORE);
        // Its zeros must not blind a difference to zero.
        corrupt(&mut sim, &[Attack::LoadedDice], 1);
        let refusals = Vec::from_iter(finish(&mut sim).0.into_iter().map(|(_, it)| it.err().expect("it is refused").0));
        assert!(refusals.iter().all(|it| *it == refusals[0]));
        refusals[0].clone()
    };
    assert_eq!(refusal(|it| it.drivers[1] = [Fp::ZERO; KEY]), [1, 2]);
    assert_eq!(refusal(|it| it.drivers[2][3] += Fp::ONE), [3, 5]);
    assert_eq!(refusal(|it| it.object[0] += Fp::ONE), [0, 1, 2, 3, 4, 5]);
    assert_eq!(refusal(|it| it.uploads[2].sequence += 1), [2]);
}

/// Two attempts at the keys can both succeed, and liars may bring the one under the other's name.
#[test]
fn liars_who_bring_other_keys_or_other_rows_are_named_and_the_ciphertext_is_right() {
    let swaps: [fn(&mut Held, Held); 2] = [|it, other| it.keys = other.keys, |it, other| it.rows = other.rows];
    for swap in swaps {
        let (plain, cast) = (Plain::new(), Cast::new(7, &SEED));
        let other = Plain { object: [Fp::ONE; KEY], rows: vec![Fp::ONE; plain.rows.len()], ..plain.clone() };
        let mut held = plain.share(&cast, &[]);
        first_crew(&cast).into_iter().for_each(|liar| swap(&mut held[liar], other.share(&cast, &[]).remove(liar)));
        let mut sim = simulate(&cast, 0, held, ENCRYPT);
        finish(&mut sim).0.iter().for_each(|(_, made)| plain.assert_encrypted_as(made));
        sim.run_for(TIMEOUT);
        assert_eq!(finish(&mut sim).1, BTreeSet::from_iter(first_crew(&cast)));
    }
}

/// Else no driver could go on from an archived upload.
#[test]
fn an_archived_upload_has_the_link_that_its_driver_knows() {
    let (driver, digest, position) = (PublicKey([1; 32]), Digest([2; 32]), Position(9));
    let manifest = Manifest {
        driver,
        sequence: 3,
        previous: digest,
        nonce: [4; 16],
        cities: 5,
        names: digest,
        runs: vec![6],
        tags: digest,
        has_short_pieces: false,
    };
    let papers = Papers { manifest, tags: Default::default(), dealings: Vec::new() };
    let upload = papers.listing();
    let listing = Listing { upload, batch: 7, record: 8, position, tags_nonce: [4; 16], tags: Vec::new(), rows: None };
    assert_eq!(listing.link(), Filing { record: 8, position, papers: Some(papers) }.link());
}

/// Each checks every answer itself, and fails if one is wrong.
#[test]
fn the_archives_benchmarks_run() {
    let bench = |options: &str| -> serde_json::Value {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_ledgerline-lab"));
        let output = command.args(["bench", "--json"]).args(options.split(' ')).output().unwrap();
        assert!(output.status.success(), "{options}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    };
    for more in ["", " --restore", " --restore --ordinary"] {
        assert_eq!(bench(&format!("cipher --committee 4 --uploads 4 --in-flight 2 --rounds 2{more}"))["rows"], 216);
    }
    assert_eq!(bench("fragments --uploads 4 --runs 1")["object_bytes"], 4 * 177 + 54 * 48);
}

#[test]
fn any_blocks_of_an_upload_are_restored_without_the_others() {
    let (cast, plain) = (Cast::new(4, &SEED), Plain::of(&[(0, 3, 40), (1, 0, 20)]));
    let (mut held, parts) = (plain.share(&cast, &plain.archived()), [16..28, 8..20]);
    for Held { uploads, ciphertexts, .. } in &mut held {
        for ((upload, ciphertext), part) in uploads.iter_mut().zip(ciphertexts).zip(parts.clone()) {
            (upload.skip, upload.len) = (part.start, part.len());
            ciphertext.elements = ciphertext.elements[part].into();
        }
    }
    let restored = rows(&cast, calmly(&cast, held, RESTORE).into_iter().enumerate());
    assert_eq!(restored, [&plain.rows[16..28], &plain.rows[48..]].concat());
}
