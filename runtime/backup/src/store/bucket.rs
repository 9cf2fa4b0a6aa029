//! One try of each call to a store in S3.
//!
//! The library takes any XML for a listing, any 404 for a missing object, and a listing without a token for a whole one.
//! A proxy or an old server gives just such answers, so each answer is [judged](judge) before the library sees it.

use std::error::Error;
use std::ops::Range;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use quick_xml::events::Event;
use reqwest::{Method, StatusCode};

use super::{Failure, Pulse, Try};
use crate::config;

pub(super) struct Bucket {
    s3: AmazonS3,
    prefix: Path,
}

/// Where a listing goes on.
pub(super) enum Page {
    First,
    Token(String),
    /// For a server that cuts a listing, and gives no token.
    After(Path),
}

/// Marks a page of which the server says that more follow.
#[derive(Clone)]
struct Cut;

#[derive(Debug)]
struct Judged<T>(T);

/// What matters of an answer in XML. Each field has the first element of its kind.
#[derive(Default)]
struct Document {
    root: Option<String>,
    is_cut: bool,
    code: Option<String>,
    message: Option<String>,
}

impl Bucket {
    /// The builder always gets both keys. Without them, it would ask a cloud's metadata address for some.
    pub(super) fn open(place: &str, bucket: &config::Bucket) -> Result<Self, Box<dyn Error>> {
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        let keys = [&bucket.access_key_id, &bucket.secret_access_key].map(|key| key.trim());
        let region = bucket.region.as_deref().map_or("us-east-1", str::trim);
        // The library panics on what cannot go into a request.
        if keys.iter().any(|key| key.is_empty() || !key.chars().all(|c| c.is_ascii_graphic())) {
            return Err("the access key or its secret is empty, or has a space or a stray character".into());
        }
        if !paddock_types::is_plain_name(name) || !paddock_types::is_plain_name(region) {
            return Err(
                "the names of a bucket and a region have only letters, digits, '.', '_' or '-'".into()
            );
        }
        #[expect(
            deprecated,
            reason = "it lacks post-quantum key exchange, but the objects are encrypted with that"
        )]
        let provider = rustls::crypto::ring::default_provider();
        _ = provider.install_default();
        let mut options = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(name)
            .with_region(region)
            .with_access_key_id(keys[0])
            .with_secret_access_key(keys[1])
            // A bucket with Object Lock takes no write without one. The signature needs this digest anyway.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_http_connector(Judged(ReqwestConnector::default()))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        if let Some(endpoint) = &bucket.endpoint {
            let url =
                reqwest::Url::parse(endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
            let url = url.ok_or("write the endpoint as in https://s3.example.com")?;
            let is_plain = url.scheme() == "http";
            options = options.with_allow_http(is_plain).with_no_system_certificates(is_plain);
            builder = builder.with_endpoint(url.as_str().trim_end_matches('/'));
        }
        Ok(Self { s3: builder.with_client_options(options).build()?, prefix: Path::parse(prefix)? })
    }

    pub(super) async fn put(&self, name: &Path, bytes: Bytes) -> Try<()> {
        self.s3.put(&self.key_of(name), bytes.into()).await?;
        Ok(())
    }

    pub(super) async fn read(
        &self,
        name: &Path,
        range: Option<Range<u64>>,
        most_bytes: u64,
        pulse: Pulse,
    ) -> Try<Vec<u8>> {
        let object = self.s3.get_opts(&self.key_of(name), GetOptions::new().with_range(range)).await?;
        if object.meta.size > most_bytes {
            return Err(Failure::TooLong);
        }
        let length = (object.range.end - object.range.start).try_into().or(Err(Failure::TooLong))?;
        let (mut bytes, mut pieces) = (Vec::with_capacity(length), object.into_stream());
        while let Some(piece) = pieces.try_next().await? {
            bytes.extend_from_slice(&piece);
            pulse.beat();
        }
        Ok(bytes)
    }

    /// The answer to `HEAD` has no body, so it could not say whose 404 it is.
    pub(super) async fn size_of(&self, name: &Path) -> Try<u64> {
        Ok(self.s3.get(&self.key_of(name)).await?.meta.size)
    }

    /// Returns one page, and the next if there is one.
    pub(super) async fn list(&self, folder: &Path, page: &Page) -> Try<(Vec<ObjectMeta>, Option<Page>)> {
        let mut options = PaginatedListOptions::default();
        match page {
            Page::First => {}
            Page::Token(token) => options.page_token = Some(token.clone()),
            Page::After(key) => options.offset = Some(key.to_string()),
        }
        let answer = self.s3.list_paginated(Some(&format!("{}/", self.key_of(folder))), options).await?;
        let objects = answer.result.objects;
        let cannot_page = || Failure::Refused {
            cause: "the server has cut the listing short, and does not give the rest".to_owned(),
            next: "use a server that has ListObjectsV2",
        };
        let next = match answer.page_token.filter(|token| !token.is_empty()) {
            Some(token) => Some(Page::Token(token)),
            None if answer.result.extensions.get::<Cut>().is_some() => {
                Some(Page::After(objects.last().ok_or_else(cannot_page)?.location.clone()))
            }
            None => None,
        };
        let is_repeated = match (page, &next) {
            (Page::After(key), _) => objects.iter().any(|it| it.location <= *key),
            (Page::Token(token), Some(Page::Token(next))) => token == next,
            _ => false,
        };
        if is_repeated {
            return Err(cannot_page());
        }
        let within = |object: ObjectMeta| {
            let location = object.location.prefix_match(&self.prefix)?.collect();
            Some(ObjectMeta { location, ..object })
        };
        Ok((objects.into_iter().filter_map(within).collect(), next))
    }

    pub(super) async fn delete(&self, names: Vec<Path>) -> Try<()> {
        let keys = Vec::from_iter(names.iter().map(|name| Ok(self.key_of(name))));
        Ok(self.s3.delete_stream(stream::iter(keys).boxed()).try_for_each(|_| async { Ok(()) }).await?)
    }

    fn key_of(&self, name: &Path) -> Path {
        self.prefix.parts().chain(name.parts()).collect()
    }
}

/// An error that has not been judged comes from the connection, or from an answer that makes no sense.
impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let causes = Vec::from_iter(std::iter::successors(Some(&error as &dyn Error), |&it| it.source()));
        let judged = causes.iter().find_map(|it| it.downcast_ref::<Self>()).cloned();
        judged.unwrap_or_else(|| Self::Unknown(causes[causes.len() - 1].to_string()))
    }
}

impl HttpConnector for Judged<ReqwestConnector> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Judged(self.0.connect(options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for Judged<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let is_read = request.method() == Method::GET && !is_listing;
        let root = match *request.method() {
            Method::POST => Some("DeleteResult"),
            _ => is_listing.then_some("ListBucketResult"),
        };
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let is_page =
            head.headers.get("content-type").is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
        if is_read && head.status.is_success() && !is_page {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let body = body.bytes().await?;
        let document = Document::read(&body);
        judge(head.status, &document, root, is_read)
            .map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
        if document.is_cut {
            head.extensions.insert(Cut);
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// For any answer but an object's data. `root` is the element that a good one has.
fn judge(status: StatusCode, document: &Document, root: Option<&str>, is_read: bool) -> Try<()> {
    let Some(code) = &document.code else {
        let cause = format!("the answer, with the status {status}, is not that of an S3 server");
        return match status.as_u16() {
            200..300 if !is_read && document.root.as_deref() == root => Ok(()),
            200..300 | 404 | 408 | 429 | 500.. => Err(Failure::Unknown(cause)),
            _ => Err(Failure::Refused { cause, next: "check the endpoint, and any proxy before it" }),
        };
    };
    let message = document.message.as_ref().map_or(String::new(), |it| format!(": {}", it.escape_debug()));
    let cause = format!("the server says {}{message}", code.escape_debug());
    let next = match &**code {
        "NoSuchKey" if is_read => return Err(Failure::Absent),
        "NoSuchBucket" => "create the bucket, or correct its name",
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "ExpiredToken" => "correct the bucket's two keys",
        "AccessDenied" => "let the bucket's key list, read, write and delete, and check the bucket's locks",
        "RequestTimeTooSkewed" => "set this host's clock",
        "PermanentRedirect" | "AuthorizationHeaderMalformed" => "give the bucket's region",
        "InvalidObjectState" => "bring the object back from the bucket's archive",
        "QuotaExceeded" => "raise the bucket's quota, or make room with paddock backup forget",
        "InternalError" | "SlowDown" | "ServiceUnavailable" | "RequestTimeout" | "OperationAborted" => {
            return Err(Failure::Unknown(cause));
        }
        _ if matches!(status.as_u16(), 408 | 429 | 500 | 502..=504) => return Err(Failure::Unknown(cause)),
        _ => "look that code up in the server's manual",
    };
    Err(Failure::Refused { cause, next })
}

impl Document {
    /// It reads as far as the text is XML. The library refuses a listing that breaks off.
    fn read(body: &[u8]) -> Self {
        let (text, mut document) = (String::from_utf8_lossy(body), Self::default());
        let mut reader = quick_xml::Reader::from_str(&text);
        loop {
            let (element, has_text) = match reader.read_event() {
                Ok(Event::Start(element)) => (element, true),
                Ok(Event::Empty(element)) => (element, false),
                Ok(Event::Eof) | Err(_) => return document,
                Ok(_) => continue,
            };
            let name = element.local_name();
            let root = document.root.get_or_insert_with(|| name.as_ref().to_owned());
            let mut text = || Some(reader.read_text(element.name()).ok()?.trim().to_owned());
            match name.as_ref() {
                _ if !has_text || root == "html" => {}
                "IsTruncated" => document.is_cut = text().is_none_or(|it| !it.eq_ignore_ascii_case("false")),
                "Code" if document.code.is_none() => document.code = text(),
                "Message" if document.message.is_none() => document.message = text(),
                _ => {}
            }
        }
    }
}
