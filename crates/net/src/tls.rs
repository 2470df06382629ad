//! TLS 1.3 with raw public keys (RFC 7250) at both ends. There are no certificates: a key is its holder's name.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use ledgerline_committee::{PublicKey, Signature, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{CallError, Peer};

/// The version of everything that is said on a link. It is negotiated in the handshake, by ALPN.
pub(crate) fn version() -> u16 {
    4 + ledgerline_committee::Rules::current().0
}

/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// Room for one TLS record. It saves system calls: rustls alone reads 4 kB at a time.
const READ_BUFFER: usize = 17 << 10;

/// What the kernel may hold for a link, beyond what is on its way. Nothing can overtake it.
pub const UNSENT: usize = 16 << 10;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    version: u16,
}

impl Tls {
    pub fn new(key: &SigningKey, version: u16) -> Self {
        Self::claiming(key.public(), key, version)
    }

    fn claiming(public: PublicKey, key: &SigningKey, version: u16) -> Self {
        let public = CertificateDer::from([KEY_PREFIX.as_slice(), &public.0].concat());
        let identity = Arc::new(CertifiedKey::new(vec![public], Arc::new(OwnKey(key.clone()))));
        let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let protocols = vec![format!("ledgerline/{version}").into_bytes()];

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("both suites are TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ProvenKey))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.alpn_protocols = protocols.clone();
        // Tickets would keep secrets alive beyond their link.
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("both suites are TLS 1.3")
            .with_client_cert_verifier(Arc::new(ProvenKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = protocols;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), version }
    }

    /// Opens a link to the holder of `peer.key`, and to nobody else.
    pub async fn connect(&self, peer: Peer) -> Result<Stream, CallError> {
        let handshake = async {
            let socket = prepare(TcpStream::connect(peer.address).await?)?;
            self.connector.connect(ServerName::from(peer.address.ip()), socket).await
        };
        let stream = handshake.await.map_err(|error| self.explain(&error))?;
        match peer_key(stream.get_ref().1) {
            Some(key) if key == peer.key => Ok(stream.into()),
            _ => Err(CallError::WrongKey),
        }
    }

    /// Takes a link from anybody who proves a key.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(PublicKey, Stream)> {
        let stream = self.acceptor.accept(prepare(socket)?).await?;
        let key = peer_key(stream.get_ref().1).ok_or(io::ErrorKind::InvalidData)?;
        Ok((key, stream.into()))
    }

    fn explain(&self, error: &io::Error) -> CallError {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                CallError::Version { ours: self.version }
            }
            Some(Error::InvalidCertificate(_)) => CallError::WrongKey,
            _ => CallError::Unreachable(error.kind()),
        }
    }
}

/// The kernel notices a vanished peer, so an idle link costs this process nothing.
fn prepare(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(5));
    options.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    {
        // Both only improve matters, so a kernel without them is no error. The first ends a link whose retransmissions
        // have backed off, but also one whose reader pauses, so it waits as long as a writer does.
        // The second keeps the queue in the outbox, where short frames can overtake.
        let _ = options.set_tcp_user_timeout(Some(crate::config::STALL));
        let is_local = socket.peer_addr()?.ip().to_canonical().is_loopback();
        let _ = options.set_tcp_notsent_lowat(if is_local { 16 * UNSENT } else { UNSENT } as u32);
    }
    Ok(BufReader::with_capacity(READ_BUFFER, socket))
}

/// The key that the peer proved, if it also named the protocol.
fn peer_key(connection: &CommonState) -> Option<PublicKey> {
    connection.alpn_protocol()?;
    parse_key(connection.peer_certificates()?.first()?).ok()
}

fn parse_key(der: &[u8]) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(&KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

#[derive(Clone)]
struct OwnKey(SigningKey);

impl fmt::Debug for OwnKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.public().fmt(f)
    }
}

impl rustls::sign::SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0.sign_handshake(message).map(|signature| signature.0.to_vec()).ok_or(Error::EncryptError)
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts any Ed25519 key that signs the handshake. Whether it is the right key is asked afterwards.
#[derive(Debug)]
struct ProvenKey;

/// The methods that rustls wants alike from the verifiers of clients and of servers.
macro_rules! check_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = parse_key(key)?;
            match (signed.scheme, signed.signature().try_into().map(Signature)) {
                (SignatureScheme::ED25519, Ok(signature)) if key.signed_handshake(message, &signature) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ProvenKey {
    check_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for ProvenKey {
    check_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::Seed;
    use tokio::net::TcpListener;

    use super::*;

    fn key(index: u8) -> SigningKey {
        SigningKey::new(&Seed([index; 32]))
    }

    /// What the caller, who expects key 1, and the listener each make of a handshake.
    async fn meet(caller: Tls, listener: Tls) -> (Option<CallError>, Option<PublicKey>) {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { key: key(1).public(), address: socket.local_addr().unwrap() };
        let accept = async { listener.accept(socket.accept().await.unwrap().0).await };
        let (connected, accepted) = tokio::join!(caller.connect(peer), accept);
        (connected.err(), accepted.ok().map(|(key, _)| key))
    }

    #[tokio::test]
    async fn the_listener_learns_the_callers_key() {
        assert_eq!(meet(Tls::new(&key(0), 1), Tls::new(&key(1), 1)).await, (None, Some(key(0).public())));
    }

    #[tokio::test]
    async fn another_version_is_refused_in_plain_words() {
        assert_eq!(
            meet(Tls::new(&key(0), 2), Tls::new(&key(1), 1)).await,
            (Some(CallError::Version { ours: 2 }), None)
        );
    }

    #[tokio::test]
    async fn neither_end_can_claim_a_key_that_it_does_not_hold() {
        let impostor = |of| Tls::claiming(key(of).public(), &key(9), 1);
        assert_eq!(meet(impostor(0), Tls::new(&key(1), 1)).await.1, None);
        assert_eq!(meet(Tls::new(&key(0), 1), impostor(1)).await.0, Some(CallError::WrongKey));
    }
}
