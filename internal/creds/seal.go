package creds

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
)

// Sealer returns a cipher that only holders of this file's private key have. It draws its own nonces.
func (c *Credentials) Sealer(purpose string) (cipher.AEAD, error) {
	b, _ := c.current()
	secret, err := x509.MarshalPKCS8PrivateKey(b.own.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "dropsight "+purpose, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
