// Package certupload gets a node's preconfirmation certificates onto the producers' disks.
//
// On a gateway, a Filter selects the certificates that the producers may lack. An Uploader then repeats each one to
// every producer until all but one have confirmed it. Neither blocks its caller, and both have bounded memory.
package certupload
